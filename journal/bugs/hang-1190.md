# hang-1190: a new broker whose lists are both damaged counts as emptied

**Fixed.** **Found by** seed 293 of the simulator, once other changes had moved its events. A tester (a model) read the fix and found no fault. Not tried on real processes.

**How it showed.** A broker joined, lost power a second later, and had both lists of receipts damaged. Another broker was wiped. Two shards waited for ever for a block that no broker had ever held.

**Cause.** Only the lists named the runs that a new disk had served. Without them the disk looked emptied since its first run, which made two lost disks.

**Fix.** While a disk counts as new, each run leaves an empty file that is named after it. The names stand in for lists that exist and are all damaged, unless the folder was emptied under a run.

**Wrong guess.** That it was [hang-865](hang-865.md). A print of what each start found showed no sound list beside the mark.

**Test.** `SoundDiskTest.aNewDiskWhoseListsAreBothDamagedStillKnowsItsRuns` was seen to fail first. The fix moves the seed's events again, so that seed is no evidence.
