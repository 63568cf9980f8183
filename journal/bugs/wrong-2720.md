# wrong-2720: an undamaged store counted damaged files after a power loss

**Found by** a model, on real processes.

**How it showed.** A bundled store gave `damaged_files_found` as 16 after a power loss. The runbook takes a rise for a disk that rots.

**Cause.** A start counted every listed object that lacked its file. But the inventory is recorded only every few seconds, and the file of a deleted or replaced object goes at once.

**Fix.** They are counted after the unlisted files have been read, and only if no tombstone or newer object has replaced them.

**Cost.** None. A copy that the store was dropping because its peers had long deleted it leaves no tombstone, and by reading is still counted if the power goes at that moment.

**Test.** `StorageFaultsTest.objectsThatWereDeletedOrReplacedJustBeforeAPowerLossAreNoDamage`.
