# loss-71: a reindex brings back what a deletion by query says it has deleted

**Fixed** in 0.5.0, before `reindex` was released. **Found by** an independent tester (a model), by reading, and shown on real processes with no fault.

**How it shows.** A `_delete_by_query` through an alias is under way when `reindex` swaps that alias. It answers 200 with `"deleted": 3000`, and the alias still has 2,940 of those documents.
It has none if the deletion ends first.

**Cause.** It deletes each hit in the index where its scroll found it, which nothing copies after the swap.

**Fix.** After its last write it reads the names once more. If a reindex has [left](loss-70.md) an index that it wrote to, and the request no longer names that index, it answers 409 and says to send it again.
A swap after that read copies all its writes.

**Not taken.** Deleting through the alias: each deletion is conditional on a `_seq_no`, and those start anew.

**Test.** `JobFaultsTest.aDeletionByQueryThatTheSwapLeavesBehindSaysSo` gets 200 without the fix.
