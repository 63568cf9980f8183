# hang-1110: writes to a dead target waited longer for the guard than in 0.6.0

**Fixed. Found by** a tester, a model, before any release had it.

**How it showed.** With fallback excluded, writes to a dead service waited 4.8 s for the rollback, where 0.6.0 took 1.9 to 2.9 s.

**Cause.** The guard's 2.5 s of silence began at the suspicion, which takes 2 s when shards have nowhere to go.

**Fix.** The stall of such shards counts as silence. They now wait 3.2 s.

**A slow target** whose PUTs took 2.2 s was still left after 6 s, since each late answer ended the silence. But a stall ends with all that it held, and a slow target's answers leave other writes overdue.
So where shards have no fallback, an answer no longer counts while another write has waited 2 s, unless that one is queued. Such a target is left after 3.2 s too.

**Cost.** Without a fallback, 3 s in which every write takes over 2 s now undo a guarded switch, if its source does three times better.

**Tests.** `GuardTest.aDeadTargetThatShardsCannotLeaveIsRolledBackAfterThreeSeconds` and `aSlowTargetThatShardsCannotLeaveIsRolledBackAsSoonAsADeadOne`.
