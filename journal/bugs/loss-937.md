# loss-937: a bundled store without a recorded list takes a wrong one

**Open.** It is what [loss-19](loss-19.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** One of three stores misses a put, loses its inventory's root, and is started with only itself in `object_stores`, which the manual forbids. It serves, and calls the object absent.
By reading, it also acknowledges puts on one disk, and a disk of 0.3.0 does the same.

**Cause.** Only the root records the list. Without it the peers decide, and a list of one has none.

**A wrong guess.** loss-19 said that every store's list had to change at once. One is enough.

**No fix was built.** Such a disk looks like that of a true lone store, which has to start after an upgrade or the loss of its root. The list would need a second record on the disk.

**Test.** `ProcessListTest.aDiskWithoutItsRootDoesNotServeUnderAListOfItselfAlone` is expected to fail. It passes with the list unchanged.
