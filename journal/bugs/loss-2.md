# loss-2: writes that met the end of an index or alias were acknowledged, and vanished

**Open in part;** the end says which.

**Found by** the testers of clients and of the record of requests, who were models. A feed lost writes whenever its alias was removed, with no fault. While one shard
held a deletion up, every write to that name was lost.

**Cause.** The metadata ended the name's generation, and writers took writes by the new table at once. The drops came only after every writer had been fenced.
A write in between belonged to the old generation, and the drop deleted it along with its rejection.

**Fix.** A writer that knows of a deletion logs the shard's drop itself, ahead of the name's next write (`DueDrops`). It uses the id in the metadata, so the gateway's copy is a resend.

**The same mistake elsewhere.**

- A writer that had not heard of the change took writes from a sender that had. It now turns such a message away, unless the sender says that it names nothing which is being deleted.
- An entry that was parked during a takeover was judged when it arrived. It is now judged when it gets its position.
- A resent swap gets its 404 after the fence and before the drops. That is now enough.

**What the first fix broke.** A tester, a model, found three faults in it.

- It turned away every sender that was ahead. A writer that missed one change just before an outage of the metadata then took no write at all.
- A name that was being deleted counted as no index, although writes had made its next one. So a delete of such a document got 404, and a search by a pattern left it out.

**Not chosen.** Refusing writes until every shard has its drop. One dead shard would then stop that name in all, and with it each Java producer that writes there.

**Tests.** `NameChangesTest.aWriteThatComesBeforeTheDropsBelongsToTheNextGeneration` and `aWriterThatHasNotHeardOfARemovalLogsNothingFromASenderThatHas`. Each fails with its part
taken out, as do `aWriterThatMissedADeletionBeforeAnOutageTakesWritesToOtherIndexes` and `anIndexThatWritesMakeDuringADeletionIsOneForDeletesAndPatterns`. The parked entry has no test of its own. The random simulator removes aliases under feeds, and 31 of 40 seeds fail without `DueDrops`.

**Cost,** not measured. From a deletion until the next change of names, senders look at the names in each entry, and so do writers while it is unfinished. A Java client of 0.3.0 says nothing of its names,
so all its writes wait at a writer that has missed a change. The table of aliases and `Append` each have one more field.

**Writes after a 503.** A later tester, a model, lost every write that was sent after a `DELETE` had got 503, to a lone writer that was paused or to writers that were cut off from the metadata. The 503 meant just that they had not heard of it.

- A gateway whose fence fails now tells every writer which names are ending (`EndingNames`). One that is behind holds writes to those, and only those, until it has caught up.
- A writer that has been paused for 5 s reads the metadata before it logs anything new, and waits up to 1 s for that. It is in the writer, since Java clients pass no gateway.

`UnheardDeletionTest` has a test for each, and one for a swap that deletes the index. The cost is that round trip after a long pause, or 1 s without the metadata.

**Open.** A writer that neither the metadata nor any gateway reaches, and that no heir seals, still logs such writes in the old index. `UnheardDeletionTest.norIsAnythingLostIfNoGatewayReachesItEither` is expected to fail.
That writer sees just what it would in an outage of the metadata, in which it must take writes (W7). Three ways round were weighed, and none was built:

| Way | Why not |
|---|---|
| Fence first, and store the deletion only then | It closes the hole, but a 503 would no longer mean that the cluster finishes the deletion (X10, A4) |
| Have the gateway seal the writer's segments | With no heir, a deletion would stop every index of those shards |
| List the lost writes as rejections | An indexer cannot tell them from those that the deletion was meant for, except by clocks |

**Left.** If a shard has forgotten the drops' producer, its writes to that name wait for the end of the deletion.

**A test changed with it.** `SwitchTrapsTest.aWriterThatSleepsThroughSealAndCleanupAcknowledgesNothing` met the new hold before the seal that it is about. It now expects the hold, sends the same write again, and checks that it leaves for the dead segment. A tester, a model, judged the change, and asked for that last check.
