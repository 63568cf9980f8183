# loss-11: brokers deleted the last sound copy

**Found by** the suspects and records testers (models), on real processes.

**How it showed.** A living file that swapped names with a spare was deleted or overwritten as that spare. A rewrite that lost a write replaced its sound source. On all three brokers, acknowledged writes were gone.

**Cause.** `Space` and `Journal` freed files by name. `Regrouper` read back only frame headers, unless the disk had shown damage before.

**Fix.** A file is deleted or reused only if its header names the file that is meant (`Identity`); otherwise it is scanned like any damaged file. A rewritten file is synced, and then read back block by block past the page cache.

**Looked at too.** A rewrite's draft was opened by name at each step and deleted by name: it now stays open, and is checked like the others. A file that turns out to be the journal's open one is scanned again once that is closed, and kept until then.
Start-up already checked drafts, and the receipts already check their files before each write.

The journal gave a spare its new name, and later opened that name and overwrote it, or deleted it if the disk was full. It now checks the open file, and checks again before it deletes
(`aFileThatTakesTheNameOfTheNextJournalFileIsNotOverwritten`; no test forces the deletion).

**A wrong guess.** Two of the first tests passed without the fix, because the small simulated disk was scrubbed every second. They now run with a scrubber as slow as on a large disk.

**Test.** `HousekeepingTest`: all five cases fail without the fix. None forces the second scan of an open file.

**Cost.** Every rewrite reads its output once more, which was estimated at half the cost of a merge, and not measured. A deletion reads one page first.

**Left.** A swap in the instant between the check and the deletion. A disk that gives back a write from its own cache, and loses it later, is damage like any other.
That swap is [loss-935](loss-935.md).
