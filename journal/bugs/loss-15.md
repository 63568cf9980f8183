# loss-15: the upgrade from 0.2.0 undid conditional writes that had got 200

**Fixed for what the old files cover, and open for the rest.**

**Found by** the tester of the operator's tools, a model. 0.2.0 wrongly rejected one write to a product, and then answered ten updates with `if_seq_no`. After the upgrade all ten were gone, while green.

**Cause.** An indexer replays a short, whole log to bring back what 0.2.0 skipped. The skipped write now applied and changed the document's `_seq_no`, so each later condition failed.

**Fix.** The indexer first reads the log to its tails, and keeps its files if any write has a condition. It reads to the tails and not to its own position, since a replica that is behind would otherwise replay, and its files outrank the others'.

**Test.** `UpgradeTest.aConditionThatHeldIsNotUndoneByAWriteThatWasSkippedBeforeIt`, in the indexer's module.

**Cost.** In a partition with conditional writes, what 0.2.0 skipped stays skipped, as it does when the log is long.

**Wrong guess.** That an indexer's files cover its log when it stops. A new tester ran the first script again, and it still failed: 0.2.0 commits its files every 75 s, and not at a stop.

**Left.** Whatever the files do not cover has to be replayed, and the log does not say which writes 0.2.0 skipped. One failed condition looks the same whether its sender got 200 or 409, so no rule is right for both.
A later condition can show that an earlier one had held, but using that needs a look ahead in the log, and was not built. The changelog has users stop writing 90 s before they stop 0.2.0; with a wait of 70 s the script passed once.
`UpgradeTest.norIsOneThatTheOldFilesDoNotCover` is expected to fail.
