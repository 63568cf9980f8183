# hang-1003: after `move-bucket`, the runbook's loop of restarts stuck at its first node

**Fixed** in 0.7.0. **Found by** a model that played a retailer's operator through a year's tasks.

**How it showed.** The command asked for a restart of every node. Health stayed yellow until the last indexer and service had restarted, so `wait` never returned after the first.

**Cause.** A node opened its bucket once, at its start.

**Fix.** Indexers and services take the bucket that their files name: see [the journal](../following-a-move.md). The command needs format 5.

**Test.** `RollingUpgradeTest` moves a real cluster under load, checks that no process has ended, and turns the old stores off. `FollowedMoveTest` adds kills, pauses and cuts on the simulator.
