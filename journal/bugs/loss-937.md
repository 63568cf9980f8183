# loss-937: a bundled store without a recorded list took a wrong one

**Fixed.** It is what [loss-19](loss-19.md) left. **Found by** a model, by reading. Shown in simulation.

**How it showed.** One of three stores missed a put, lost its inventory's root, and was started with only itself in `object_stores`, which the manual forbids. It served, and called the object absent.

**Cause.** Only the root recorded the list. Without it the peers decide, and a list of one has none.

**Fix.** An empty file's name, such as `process-1-of-3`, records it too. A disk with neither record, as one of 0.3.0, still refuses a list that is shorter than the bucket's `endpoints` in the same file.
If both were rewritten before that disk's first start, it and its configuration are those of a true lone store, which has to open.

**Not chosen.** The folder's label is written before any peer has agreed to the list, so it would fix a mistyped one for life.

**A wrong guess.** loss-19 said that every store's list had to change at once. One is enough.

**Test.** `ProcessListTest.aDiskWithoutItsRootDoesNotServeUnderAListOfItselfAlone`.

A tester, a model, read the fix and its changed test, and upgraded real stores of 0.6.0, which had no mark.

**Tried again** by a tester, a model, on real processes. A store that had missed a put refused a list of itself alone: by its mark with a damaged root and with none, and by `endpoints` without the mark too.
