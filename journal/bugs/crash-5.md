# crash-5: a failover stopped the heir after many short-lived producers

**Found by** the tester of the log, a model: 3,000 jobs on 1,024 shards, and a writer of 512 MiB.

**Cause.** Producers were bounded for each shard and not for a writer, at about 200 bytes each. A takeover counted neither them nor idempotency keys, and sent every checkpoint at once.

**Fix.**

- A producer with nothing pending is kept in the bytes of its checkpoint, 54 with the index (`PackedProducers`). Checkpoints are unchanged.
- All tables of a writer share half of its heap (`TableBudget`). It refuses new producers retryably while there is still room for another writer's shards, and health says so. Nothing is forgotten early.
- A takeover claims its table as it reads and replays, and waits if there is no room. The metadata leader then moves that shard to a writer that has some; the balancer and a removal give a full writer none.

**Looked at too.** A replay now packs and forgets as it goes. Checkpoints are as large as the tables, and all shards send theirs together at a takeover, at a fallback, and under an even load: each of these now takes turns.
The windows of known pipelines grow too, so a writer that is over its budget takes their entries one at a time.

**The first fix missed a path,** which a new tester found. Keys could take the room that was kept for a failover, and on a heap of 256 MiB half was too much beside the cache, so the heir still died.
That room is now kept from both (`idempotencyKeysLeaveRoomForAnotherWritersShards`), and the budget leaves 192 MiB for the rest, down to a quarter of the heap.
The tester also saw that one dead writer lifted every other's limit; they now take only its share. Packing and sweeping take turns too, since all shards were due at once and could stall the loop; that has no test.

**So did the second.** A writer that returned lowered its heirs' limits at once, though they kept its shards for its probation, so they refused new producers meanwhile. A limit now falls only as shards leave
(`aWriterThatReturnsMakesItsHeirsRefuseNoProducer`).

**Rejected.** Forgetting early would be safe and kinder to new producers, but weakens the promise of 16,384. Reading idle producers back from the log on demand would make a cut need its old backend.

**Tests.** `ProducerTableTest.theTablesOfAllShardsFitInHalfOfASmallWritersHeap` and `WriterMemoryTest`. The pacing of checkpoints has no test of its own.
On real processes with 30,000 jobs, the first 3,800 were taken. A failover, a restart, a switch and a fallback then stopped no node, and every resend got its first acks.
That heir had no room left for a new producer, so the limit was lowered by a fourteenth.

**Cost.** At the budget, new producers get 429 until old ones have been idle for a day, or a writer is added. That is about where the old writer died with no failover at all. Keys have a lower limit than before on a writer that may inherit, and on a small heap. Speed was not measured.

**Left.** Room is kept for as many shards as the writer has. If more than half of the writers die while all are at their limit, some shards wait for another writer.
