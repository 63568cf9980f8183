# Bugs in switch plans

- Shards that waited for a later wave were never moved between writers, so a writer that restarted during a paused plan got none back. Found by reading every use of `Shard.desired`; `PlanTest.shardsThatWaitForTheirWaveStillSpreadOverTheWriters` failed until the balancer looked at the target instead.
- A guarded order to a backend in its hold-down would have rolled back at once, on figures from before the order cleared the verdict. Found by reading; `PlanTest.theGuardDoesNotTripOnAVerdictThatTheOrderHasCleared` holds it.
