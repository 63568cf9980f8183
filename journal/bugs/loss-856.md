# loss-856: a bundled store calls a new object absent after faults on three disks

**Open.** It is what [loss-17](loss-17.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A new object's headers are damaged on one bundled store, its other holder has an old disk, and a store has lost its inventory's root. The object reads as absent, where the store should wait.

**Cause.** Without a horizon, `AntiEntropy.mayHideAnObject` cannot tell the file from a deleted object's.

**An attempt, not landed.** `mayHideAnObject` also waited if any store still had a horizon (`|| reach > 0`). This bug's test then passed, with all of `LastCopyTest` and `StorageFaultsTest`. `ChaosTest` was not run.
But the horizon that is left may be an old disk's, and a damaged file of an object that was deleted since would then stop stores that have lost nothing. That is reasoned, not shown. So the attempt has not failed: there was no time to show that it is safe.

**Test.** `LastCopyTest.aNewObjectWithNoSoundHeaderIsNotTakenForAbsentBesideAnOldDiskAndALostRoot` is expected to fail.
