# loss-2: writes that met the end of an index or alias were acknowledged, and vanished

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

## Writes after a 503

A later tester, a model, lost every write that was sent after a `DELETE` had got 503, to a lone writer that was paused or to writers that were cut off from the metadata. The 503 meant just that they had not heard of it.

**A first fix** warned the writers after a failed fence, and had one that woke from a long pause read the metadata. It missed a writer that nobody reaches. That one sees what it would in an outage of the metadata, in which it must take writes (W7).
Nothing in its log separates the writes from before the request from those after the answer. So a deletion that is stored behind its back must destroy both kinds or neither, and X10's "after a 503 the cluster finishes the deletion" cannot hold there beside B1.

**Fix.** A deletion is [stored only once](../../docs/internals/aliases.md#hold-commit-resume) every shard's owner holds writes to that index. Otherwise the 503 says `nothing was deleted`. One that says `the change is stored` is still finished by the cluster,
as when backends are down or a writer that keeps its shards misses the metadata. The hold after a pause is gone, and `SwitchTrapsTest` no longer expects it.

| Not chosen | Why not |
|---|---|
| Only check that all writers answer, and then store | One can be lost between the two |
| Count a writer as dead if its port refuses connections | A firewall or a proxy does the same for one that runs |
| Have the gateway seal the writer's segments | It may not reach the backend either. With no heir, a deletion would stop every index of those shards |
| List the lost writes as rejections | An indexer cannot tell them from those that the deletion was meant for, except by clocks |

**What that opened.** A request now spends longer between its first plan and its commit, and one that stalled there deleted the index that had been loaded since its resend. It now deletes only the generation that it first found.
A tester, a model, then found that a deletion whose caller had gone was tried again for 10 s, while its reservation stopped the index's writes. That refusal now ends the request (`LateRequestsTest.aDeletionWhoseCallerHasGoneHoldsUpNoWrite`).

**Tests.** `UnheardDeletionTest`, and `NameChangesTest.nothingIsDeletedWhileAnHeirCannotSealAWriterThatNobodyReaches`.

**Cost.** While a shard's writer is dead or silent and no heir has sealed it, no index can be deleted, by `remove_index` either; before, the deletion was stored. A deletion takes one more commit and two more round trips to each writer.
Writes to that index wait between its two commits: for 10 s if the gateway stops there, and for the whole outage if the metadata does.

**Left.** If a shard has forgotten the drops' producer, its writes to that name wait for the end of the deletion.
