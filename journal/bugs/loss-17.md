# loss-17: a damaged header beside an old disk read as absent

**Fixed.** **Found by** a reading of the code that the testers' list of suspects names, and reproduced in simulation by a fixer (models). It was not run on real processes.

**How it showed.** A put was acknowledged by two bundled stores. Before an inventory listed it, its header was damaged on one, and the other came back with an old disk. The key then read as absent, and the file was deleted.

**Cause.** `AntiEntropy.mayHideAnObject` took such a file for an unacknowledged put unless another disk was empty or had one too. An old disk looks sound.

**Fix.** The store waits, and names the file, whenever a second process has restarted too.

**Test.** `LastCopyTest.aNewObjectWithNoSoundHeaderIsNotTakenForAbsentBesideAnOldDisk`, seen to fail first. `aDamagedHeaderOfAnUnacknowledgedPutStopsNothing` asked the store to go on from disks that are the same as these, so it was split:
going on while the others run, and the operator's way out after a power loss.

**Cost.** If a power loss catches a put on one disk only, and that file's header is then damaged, the store waits until an operator deletes the file.

**Left.** The rule is off while a node has lost its horizon, which is a third fault.
That is [loss-856](loss-856.md).
