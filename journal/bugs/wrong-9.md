# wrong-9: loading a mended file doubled it, and one broken connection ended the checking of rows

**Found by** the tester of clients, a model. Mending one price made a second copy of every row, with status 0. After a node restarted, rows that did not fit went unlisted.

**Cause.** A derived id hashed the converted row, whose form follows from the whole column. A broken action of `_bulk` and its document counted as two rows, and as one once mended.
`CheckedAppend` took the first failed question as final.

**Fix.** An id from CSV hashes each cell as it would be typed alone, so neither other rows nor the index can change it. It leaves out the row's place, and numbers equal rows instead (`EqualRows`).
A question is repeated for 30 s. After that one stays open, and its answer turns the checking on again.

**Tests.** `MisreadingTest.mendingOneRowChangesNoOtherRowsId`, `LoaderTest.aBrokenConnectionLeavesNoRowUnchecked`. `silentIndexersAreWaitedForOnceAndDoNotStopTheLoad` replaces a test that asserted that they are never asked again.

**What the first fix broke.** A tester, a model, loaded one file before and after an upgrade, and got half as many documents again. No rule for ids avoids that: `24` had two ids, by its column.
So a load into an index that has fields now also deletes each row's former id. `MisreadingTest.aRowReplacesTheDocumentThatAnEarlierReleaseMadeOfIt` shows it.

**What it missed.** It kept the row's place in the id, and only counted a broken action with its document as one row. A later tester, a model, doubled a file by mending
a line break in a cell, and two objects on one line. No rule for counting can work, since two broken lines may be one row or two. `equalRowsStayApartAndKeepTheirIdsWhenARowAboveBecomesTwo` shows it.

**And across the upgrade.** A third tester, a model, doubled unchanged files that have a row which 0.3.0 read and this release leaves out: totals, a ragged row, or a repeated header with a byte-order mark. It had made its column text, or moved the rows below.
A row now also deletes the id that follows from the index's types, and from counting repeated headers. `rowsReplaceAnEarlierReleasesDocumentsEvenIfItReadARowThatIsLeftOutNow` shows it. Such a row can log up to four deletes.
The document that 0.3.0 made of the odd row itself stays. So do those below a header with a mark, if another repeated header has none.

**Cost.** Every derived id changes, and in an index that has fields each such row logs a delete too. Rows without an id are encoded up to three times, and numbering them takes 16 to 32 MiB; the time was not measured.
A file that 0.3.0 loaded, and whose rows have moved since, still doubles once.

**Left.** As the manual says, rows that are sent while the indexers have been silent for 30 s go unchecked, with a note and status 0.
