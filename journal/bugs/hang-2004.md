# hang-2004: after a power loss everywhere, searches were away for 340 s

**Open. Found by** a tester, a model, on 197 nodes. Writes were away for 61 s.

**Cause,** not yet traced to its end. Indexers sync no file, so nearly all of them replay from a snapshot at once.

**Test.** `DiskFolderTest.aCheckpointsFilesSurviveAPowerLoss` is expected to fail. It shows the missing sync, and not the times.
