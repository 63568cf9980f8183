# hang-17: a repeated switch is stored as done, with shards still held

**Found by** a tester of the operator's tools, who was a model. The fix of [wrong-2](wrong-2.md) caused it, so no release has it.

**How it showed.** A second paced order took some shards from a first, to the same target. Once the first had finished, its command was given again. One shard moved
with no guard, two stayed held for ever, and health was green.

The same tester then had such an order's guard roll back all eight shards, where it had moved one.

**Cause.** The repeat of a finished order is stored as done, so that its guard undoes nothing. `Plans.begin` judged that by where the shards were ordered to go, and not by where they were cleared to.

**Fix.** It is such a repeat only if no shard has to move. Otherwise it is a new order, whose rollback leaves what the finished one moved.

**Test.** `PlansTest.aFinishedOrderThatIsGivenAgainWithShardsLeftToMoveIsANewOne`, which fails without the fix. **Cost.** None.
