# wrong-28: during a swap, a later write went to the old index after an earlier one had reached the new

**Found by** a tester, a model, as a lead. One node was paused for 0.3 s. A `PUT` through the alias got 200 from the new index, and the next one of that document got 200 from the old, which the swap then deleted. X4, A1.

**Cause.** A gateway wrote to the new index as soon as it heard of the swap, while a writer that had not could still take writes to the old one from its own gateway.

**Fix.** Each gateway fences every change of aliases itself (`SwapFence`). Until that has succeeded, a write without a key first asks the shards of the alias's former indexes, as keyed writes and `_append` always did.

**Test.** `NameChangesTest.aWriteDoesNotGoToTheOldIndexAfterAnEarlierOneHasReachedTheNew`.

**Cost,** not measured. One message from each gateway to each writer for each change of names. While a swap cannot be fenced, a request through that alias waits as a whole if it touches such a shard, under a present or a former index.

**Left.** A gateway that starts in the middle of a swap takes it to be complete. A Java producer keeps its own order, but does not wait for the fence: while the swap has not returned, another sender's later write may still go to the old index, as the manual says.
