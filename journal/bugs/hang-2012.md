# hang-2012: nothing moved a partition's copies off starved machines

**Open in part:** 0.8.0 fixes it only where there is a spare indexer. **Found by** a tester, a model, at full size, where the weakest partition set the rate of all searches.

**Cause.** The coordinator replaced only an indexer that was down.

**Fix.** Each indexer reports how late its timers run (`LoopDelay`), which shows whether or not it has work. One that is 15 ms late on average for a minute gives its copy to an idle one of its zone that is punctual (`StarvedIndexers`). That is an ordinary move, one at a time.
The copy's own load may have been the cause, so the indexer that was left gets no copy that way for an hour. The limits come from the simulator, and were not tried on starved machines.

**Not built.** With every indexer in use, as `replicas=auto` and the run at full size have it, nothing moves. Copies could be exchanged so that no partition has two on starved machines, but each of those would then have to build a second partition while it is starved.

**Cost.** A timer every 200 ms. An overloaded copy may move once to each spare in an hour, for nothing.

**Tests.** `LayoutChangesTest.aPartitionLeavesStarvedMachinesForIdleOnes`, and two cases of `ReplicaMoverTest`.
`LayoutChangesTest.aPartitionLeavesStarvedMachinesWhereNoneIsIdle` is expected to fail.
