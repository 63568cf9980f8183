# loss-82: a reindex brought back what a deletion by query had deleted through a pattern

**Fixed** before `reindex` was released. **Found by** an independent tester (a model), by reading, and shown on real processes with no fault.

**How it showed.** It is [loss-71](loss-71.md), for a pattern such as `shop*` that matches the alias and its old index. In both of two runs the answer was 200 with 1,000 deleted, and 900 or more were left. None was if the deletion ended first.

**Cause.** That fix excused every request that still names the old index after the swap.

**Fix.** A request also gets the 409 if it matches the alias, and the alias had the old index when the request began.

**Test.** `JobFaultsTest.aDeletionByQueryThatTheSwapLeavesBehindSaysSo` gets 200 for `*` without the fix.
