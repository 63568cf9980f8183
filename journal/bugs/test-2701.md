# test-2701: the simulator did not know a rightful wait for an announced segment

**Found by** `SimulationTest`, at seed 265, once new messages had reshuffled its draws.

**How it showed.** One of three brokers was wiped, another lost its receipts to damage, and the third never had the first block of a takeover's announced segment. The shard waited for a sound copy, and the run did not converge. No write had been acknowledged.

**Cause.** The wait is right: such a block looks like one that was acknowledged. The simulator accepts that if the block is really gone and nobody was told of it, but it knew only waits that name a position. An announced segment has none yet. Its own excuse went in 3f6e4ae60, when witnesses proved such a segment empty, and did not return when [loss-730](loss-730.md) took that proof out.

**Fix.** In the test alone. `Copies.isAnnouncedAndGone` is back as it was. A first version was written anew, and a second reader, a model, showed that it could hide a hole, or other writes at the same positions. The limit on how many seeds may end so is unchanged.
