# loss-52: a recovery gave again the positions of an object log that the archive lacked

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it showed.** While the archive stalled, an object log was added, and acknowledged position 1. The metadata was lost. After `recover --accept-loss`, the shard opened at position 1.

**Cause.** An added object log stores writes on a debt, and a rebuild surveys only the backends that the recovered metadata has. `recover` took every lost debt for a change of names, which needs no gap.

**Fix.** A lost debt leaves a gap in every shard, and the refusal names added object logs. A node's note does not say what a debt was for, so a lost change of names now costs a gap too.

**Test.** `ClusterRecoveryTest.writesOnAnObjectLogThatTheArchiveNeverHeardOfLeaveAGap`.
