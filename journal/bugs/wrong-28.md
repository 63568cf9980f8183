# wrong-28: during a swap, a later write went to the old index after an earlier one had reached the new

**Open in part;** the end says which.

**Found by** a tester, a model, as a lead. One node was paused for 0.3 s. A `PUT` through the alias got 200 from the new index, and the next one of that document got 200 from the old, which the swap then deleted. X4, A1.

**Cause.** A gateway wrote to the new index as soon as it heard of the swap, while a writer that had not could still take writes to the old one from its own gateway.

**Fix.** Each gateway fences every change of aliases itself (`SwapFence`). Until that has succeeded, a write without a key first asks the shards of the alias's former indexes, as keyed writes and `_append` always did.

**Test.** `NameChangesTest.aWriteDoesNotGoToTheOldIndexAfterAnEarlierOneHasReachedTheNew`.

**Cost,** not measured. One message from each gateway to each writer for each change of names. While a swap cannot be fenced, a request through that alias waits as a whole if it touches such a shard, under a present or a former index.

**A swap that deletes the old index** now has every writer hold that index's writes before it is stored ([loss-2](loss-2.md)), which ends this for every sender. See `norAfterAJavaProducersIfTheSwapDeletesTheOldIndex`.

**Open,** for a swap that keeps the old index and has not returned yet. A Java producer does not wait for the fence, and a gateway that starts in the middle of a swap takes it to be complete. Another sender's later write may then go to the old index, where it stays.
`NameChangesTest.norIfItKeepsIt` is expected to fail. Two ways were weighed, and neither was built. Holding the writes first, as for a deletion, would refuse a swap that A4 says is stored. A fence by the client would stop a whole producer for one dead shard, and miss clients of 0.3.0.
