# loss-30: going on from old metadata lost writes, while health was green

**Fixed** in 0.5.0. **Suspected by** a tester of the operator's tools, reproduced in simulation by a fixer, and shown on real processes by an independent tester (all models).

**How it showed.** Every metadata disk was old, and the operator went on by the runbook, which said to delete each node's `seen-version`. Forty writes of the lost history came back after new ones.
Nine of ten documents vanished with no rejection. An index took writes and answered 503. On objects, an indexer once skipped 100 new writes.

**Cause.** The step only silenced the witnesses. Epochs started again where the old disk left them, so segment ids were used twice, and brokers and indexers took one segment for the other.
The log also kept drops and fields that the metadata had forgotten.

**Fix.** The step is withdrawn, and [`recover`](../recovery.md) takes its place. The archive brings back the forgotten commands, every counter jumps, and takeovers rebuild the chains.
So the writes of the lost time are no longer lost at all.

**Tests.** `RecoverTest`'s first and the three of `RecoverIndexesTest` are the tester's five cases, and now also demand the writes of the lost time. `OldMetadataTest.blocksOfTheLostHistoryOnBrokersDoNotFollowNewOnes` was expected to fail before.

## What was tried before

0.4.0 put the incarnation into each pack's key, which kept the two histories apart on objects only. These ways to skip epochs without a command were weighed, and none was built:

| Way | Against it |
|---|---|
| A writer with no `seen-version` raises every shard's epoch | So does any writer with a new disk, and each at the upgrade: a takeover of all shards each time. Raising only its own misses those that it adopts later |
| The leader does, if the members have no such file | It has to come before every join, which changes how the store opens |
| A broker refuses appends to a segment that an earlier run stored | A takeover then adopts the lost segment, if it has announced that id |
