# loss-856: a bundled store calls a new object absent after faults on three disks

**Open.** It is what [loss-17](loss-17.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A new object's headers are damaged on one bundled store, its other holder has an old disk, and a store has lost its inventory's root. The object reads as absent, where the store should wait.

**Cause.** Without a horizon, `AntiEntropy.mayHideAnObject` cannot tell the file from a deleted object's.

**No fix was built.** Waiting then would stop stores that have lost nothing.

**Test.** `LastCopyTest.aNewObjectWithNoSoundHeaderIsNotTakenForAbsentBesideAnOldDiskAndALostRoot` is expected to fail.
