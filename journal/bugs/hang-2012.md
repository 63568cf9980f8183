# hang-2012: nothing moves a partition's copies off starved machines

**Open. Found by** a tester, a model, at full size, where the weakest partition set the rate of all searches.

**Cause.** The coordinator replaces only an indexer that is down.

**Test.** `LayoutChangesTest.aPartitionLeavesStarvedMachinesForIdleOnes` is expected to fail.
