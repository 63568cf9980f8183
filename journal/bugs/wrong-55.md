# wrong-55: a consumer's lag counted a gap as writes

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), on real processes.

**How it showed.** After `recover --accept-loss`, an indexer with eleven records ahead of its snapshot had a `lag` of 1,099,511,627,798.

**Cause.** The lag was the tail minus the position.

**Fix.** `Chain.writesBetween` leaves out the gaps.

**Test.** `ClusterRecoveryTest.aConsumersLagLeavesOutAGap`.
