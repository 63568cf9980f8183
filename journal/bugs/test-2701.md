# test-2701: the simulator did not know a rightful wait for an announced segment

**Found by** `SimulationTest`, at seed 265, once new messages had reshuffled its draws.

**How it showed.** Two of three brokers lost their receipts to damage, and the third never had the first block of a takeover's announced segment. The shard waited for a sound copy, and the run did not converge. No write had been acknowledged.

**Cause.** The wait is right: such a block looks like one that was acknowledged. The simulator accepts that if the block is really gone and nobody was told of it, but it knew only waits that name a position. An announced segment has none yet.

**Fix.** In the test alone. `Copies.aShardRightlyWaits` judges an announced segment by the same two conditions. The limit on how many seeds may end so is unchanged.
