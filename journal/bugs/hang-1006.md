# hang-1006: waits stood still while coordinators kept dying

**Fixed** in 0.7.0. **Found by** a model, once: dead indexers held cleanup for 21 minutes, where 10 are promised.

**Cause.** `Stopwatches` stored only whole minutes, so each coordinator's death lost up to a minute of every wait. That was read from the code; the run was not repeated.

**Fix.** It stores every 15 s, in rounds that have nothing else to commit. Storing first, as it did, left no round for the layout in `ReplicaMoverTest`.

**Test.** `StopwatchesTest.aWaitEndsNearlyOnTimeThoughNoCoordinatorLivesForAMinute`, whose coordinators would never have stored a minute.
