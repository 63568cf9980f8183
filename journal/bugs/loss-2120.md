# loss-2120: a rerun of an interrupted load skipped rows that another file had replaced

**Fixed. Found by** a tester, a model, by reading, and shown on real processes.

**How it showed.** Tuesday's file was interrupted, Monday's was loaded whole, and Tuesday's was run again. It exited 0, and 30,937 products kept Monday's price.

**Cause.** `EarlierRun` asked only whether each id exists.

**Fix.** It compares the documents with the rows. If most of a batch differs, and the log shows that such a document was last replaced whole, the load starts over.
Starting over on any difference was not taken: under a feed of prices no load would resume, and each rerun would undo the feed's writes.

**Cost.** A resumed load reads the sources that it skips. A few documents that clients have replaced stay, as they would had the load not been interrupted. For a few from another load, see [loss-2300](loss-2300.md).

**Test.** `ResumedLoadTest.rowsThatWereAmendedSinceStayAndThoseThatWereLoadedOverAreLoadedAgain`.
