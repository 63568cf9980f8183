# loss-456: a retired snapshot could become a base after its objects were deleted

**Fixed** in 0.6.0. **Found by** a model, by reading. Not tried on real processes.

**How it showed, and why.** `RetiredSnapshots` deleted the objects first, and the pointer second. A pin that arrived in between made a base with no objects.

**Fix.** The pointer goes first, and the deletion goes by the state after that commit.

**Cost.** None.

**Test.** `DamagedBasesTest.aLatePinOfARetiredSnapshotIsRefusedOnceItsObjectsMayGo`.
