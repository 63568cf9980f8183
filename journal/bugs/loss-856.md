# loss-856: a bundled store called a new object absent after faults on three disks

**Fixed.** It is what [loss-17](loss-17.md) left. **Found by** a model, by reading. Shown in simulation.

**How it showed.** A new object's headers were damaged on one bundled store, its other holder had an old disk, and a store had lost its inventory's root. The object read as absent, where the store should wait.

**Cause.** Without a horizon, `AntiEntropy.mayHideAnObject` cannot tell the file from a deleted object's, and it took it for that.

**A first attempt** waited if any store still had a horizon. That leaves the bug where none has.

**Fix.** The store waits whatever has become of the horizons.

**Why that is safe.** The check can only fail a catch-up, which is tried again. It comes before the horizon rises and before the process answers reads, and it changes no entry. So it can cost time, and no answer.
A file at or below any horizon that is left, or older than an entry of its key, is still explained.

**Cost.** A needless wait takes four things at once: the file of a deleted object is still there, both its headers are damaged, no horizon covers it, and two stores have restarted. Health names the file, and deleting it ends the wait.

**Tests.** `LastCopyTest.aNewObjectWithNoSoundHeaderIsNotTakenForAbsentBesideAnOldDiskAndLostRoots`, with one to three lost roots. `ChaosTest` demands that every run with rotting disks ends whole, and it does.

A tester, a model, read the fix and its changed test, and found no fault.

**Tried again** by a tester, a model, on real processes. Beside an old disk, the new object's file was zeroed with three roots lost, and emptied with one lost. No store called it absent in 10 s, and it was read once the file was restored.
