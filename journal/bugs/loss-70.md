# loss-70: a reindex loses the rest of a request that its swap has cut

**Fixed** in 0.5.0, before `reindex` was released. **Found by** an independent tester (a model), by reading, and shown on real processes with no fault.

**How it shows.** Twelve feeds send requests of 16 writes through an alias while it is reindexed. All are acknowledged, and the new index lacks some, with no rejection:
9 and 30 `add`s in two of six reindexes with `_append`, and 7 documents in one of six with `_bulk`. With one write in a request, none was lost in six. A Java producer lost one `add` in six reindexes.

**Cause.** Writers hear of the hold at different instants, so one logs its part of a request and another holds its part. After a swap, such a request is finished in the old index,
which suits a swap to an index that was loaded separately. But a reindex has copied the old one for the last time by then. Its tests had one feed, which seldom met that instant.

**Fix.** The alias's history marks an index that a reindex has left as *copied*. The rest of a request then goes to the new index, as it does after a deletion.
A Java producer moves its writes too, even behind its later calls in their new shard. Those are to other documents, because later writes to the same one have waited in the same queue.
A Java client of 0.4.0 is not affected, since the handshake refuses it.

**Not taken.** Waiting with the swap for such requests: their sender may resend a day later. Following the old index after the swap: its documents would overwrite later writes to the new one.
Failing a Java producer whose order in a shard would change: nearly every busy one would fail.

**Tests.** `JobFaultsTest.theRestOfARequestThatTheSwapHasCutReachesTheNewIndex` and `AliasWritesTest.aProducerLeavesNoWriteInAnIndexThatHasBeenCopied` fail without the mark.
