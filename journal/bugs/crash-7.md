# crash-7: bundled stores run out of heap

**Open. No fix was tried.**

**Found by** the stress tester and the tester of public reports (models).

**How it shows.** With one store down for hours, the others run out of heap. Quick changes of `partitions` stop one.

**Cause.** Tombstones stay in memory until the absent store has them. `PackReader` limits downloads for each copy, and `S3Api.get` has no budget.

**Test,** expected to fail: `ReplicationTest.deletedKeysDoNotPileUpInMemoryWhileANodeIsDown`.
