# hang-1110: writes to a dead target waited longer for the guard than in 0.6.0

**Open in part. Found by** a tester, a model, before any release had it.

**How it showed.** With fallback excluded, writes to a dead service waited 4.8 s for the rollback, where 0.6.0 took 1.9 to 2.9 s.

**Cause.** The guard's 2.5 s of silence began at the suspicion, which takes 2 s when shards have nowhere to go.

**Fix.** The stall of such shards counts as silence. They now wait 3.2 s.

**What remains.** [A slow target is still left later](../guard-that-compares.md#cost) than in 0.6.0, whose guard could not sit out a stall of 2 s.

**Test.** `GuardTest.aDeadTargetThatShardsCannotLeaveIsRolledBackAfterThreeSeconds`. `aSlowTargetThatShardsCannotLeaveIsRolledBackAsSoonAsADeadOne` is expected to fail.
