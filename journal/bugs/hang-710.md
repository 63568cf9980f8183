# hang-710: refreshes that shared a commit stopped a costly index's searches

**Fixed.** **Found by** a tester, a model, on real processes.

**Cause.** [hang-304](hang-304.md)'s fix. A commit gave every index in it the highest tails of all its refreshes, which only the cheap index had reached.

**Fix.** Tails are kept by name. It costs nothing.

**Test.** `RefreshTest.refreshesThatShareACommitKeepTheirOwnTails`.
