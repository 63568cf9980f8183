# loss-2: writes that met the end of an index or alias were acknowledged, and vanished

**Found by** the testers of clients and of the record of requests, who were models. A feed lost writes whenever its alias was removed, with no fault. While one shard
held a deletion up, every write to that name was lost.

**Cause.** The metadata ended the name's generation, and writers took writes by the new table at once. The drops came only after every writer had been fenced.
A write in between belonged to the old generation, and the drop deleted it along with its rejection.

**Fix.** A writer that knows of a deletion logs the shard's drop itself, ahead of the name's next write (`DueDrops`). It uses the id in the metadata, so the gateway's copy is a resend.

**The same mistake elsewhere.**

- A writer that had not heard of the change took writes from a sender that had. It now turns away any version of the aliases but its own.
- An entry that was parked during a takeover was judged when it arrived. It is now judged when it gets its position.
- A resent swap gets its 404 after the fence and before the drops. That is now enough.

**Not chosen.** Refusing writes until every shard has its drop. One dead shard would then stop that name in all, and with it each Java producer that writes there.

**Tests.** `NameChangesTest.aWriteThatComesBeforeTheDropsBelongsToTheNextGeneration` and `aWriterThatHasNotHeardOfARemovalLogsNothingFromASenderThatHas`. Each fails with its part
taken out. The parked entry has no test of its own, and the random simulator removes no alias.

**Cost,** not measured. While a name is being deleted, writers decode each entry. A sender that is ahead of a writer tries again after its backoff. If the metadata goes down within
the milliseconds in which only some nodes have heard of a change of names, those nodes' writes to the other writers wait until it is back.

**Left.** After a `DELETE` has got 503, a sender and a writer that have both not heard of it can still log a write in the old index. That ends when the writer hears, or loses its shards.
If a shard has forgotten the drops' producer, its writes to that name wait for the end of the deletion.
