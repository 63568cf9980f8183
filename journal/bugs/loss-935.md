# loss-935: a broker deleted a file that took a spare's name at the last instant

**Fixed.** It is what [loss-11](loss-11.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it showed.** A living file swapped names with a spare after the broker had checked the spare's header, and before it deleted that name. The living file was deleted.

**Cause.** A file system unlinks only by name.

**Fix.** A broker unlinks nothing. `EmptyFiles` renames a file to `*.empty`, and then checks and truncates it through one descriptor. Each new data file takes the place of an empty one.
One of those is looked into four times a second, and all at a start, in case a data file has come to bear its name.

**A wrong guess.** The broker seemed to need every living file open. It needs only the dying one.

**Cost.** A rename and a sync for each freed file, off the path of appends. A folder keeps as many names as it had at its fullest.

**Not covered.** Receipts are replaced by a rename onto their name, just after a look at what bears it. A swap between those two calls was not tried.

**Tests.** `HousekeepingTest.aFileThatTakesASparesNameBetweenItsCheckAndItsDeletionIsKept`, whose disk now also swaps just before a truncation, and `freedFilesAreUsedAgain`.

**Tried since** by a tester, a model, on real processes. Brokers were killed eight times under load, twice all three at once, and four times just as their empty files changed. A trailing consumer read all 40,960 records. No kill fell between a rename and its truncation, and the swap at the last instant was only read.

**It also mended a test.** Before this fix, a seed of `BrokerRetentionTest.crashesInTheMiddleOfMovesLoseNothing` found dead blocks on a disk, which was first blamed on a mostly live file, and the test was loosened.
A tester, a model, replayed it: the file was wholly dead, and had been unlinked without a sync of the folder, so a power loss would have brought it back. An emptied file is synced. The test is as strict as before, and a copy of its steps passed with 100 seeds.
