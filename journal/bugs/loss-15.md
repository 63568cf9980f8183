# loss-15: the upgrade from 0.2.0 undid conditional writes that had got 200

**Found by** the tester of the operator's tools, a model. 0.2.0 wrongly rejected one write to a product, and then answered ten updates with `if_seq_no`. After the upgrade all ten were gone, while green.

**Cause.** An indexer replays a short, whole log to bring back what 0.2.0 skipped. The skipped write now applied and changed the document's `_seq_no`, so each later condition failed.

**Fix.** The indexer first reads the log to its tails, and keeps its files if any write has a condition. It reads to the tails and not to its own position, since a replica that is behind would otherwise replay, and its files outrank the others'.

**Test.** `UpgradeTest.aConditionThatHeldIsNotUndoneByAWriteThatWasSkippedBeforeIt`, in the indexer's module.

**Cost.** In a partition with conditional writes, what 0.2.0 skipped stays skipped, as it does when the log is long.

**Left.** A later rebuild from the log, with no sound files or snapshot anywhere, applies what 0.2.0 skipped. The log does not say which writes those were.
