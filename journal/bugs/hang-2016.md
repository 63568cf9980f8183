# hang-2016: an interrupted load of `create` actions could never be finished

**Fixed. Found by** a tester, a model, on real processes.

**How it showed.** A reload of 300,000 creates was killed and run again. It counted the skipped rows as unchecked, and threw its index away.

**Cause.** Only the indexers knew whether a create had found its id taken, and they forget that in two minutes. Conflicts are not among the rejections on record.

**Fix.** `SkippedRows` gets those documents. A create counts if the index holds its row, and is a rejected row if the index holds another document at version 1.

**Cost.** The skipped documents are read once. If one has been changed since, its row still counts as unchecked, though the load goes to its end. A create that lost to an equal document counts as loaded.

**Test.** `ResumedLoadTest.anInterruptedLoadOfCreatesIsJudgedByWhatTheIndexHolds`.
