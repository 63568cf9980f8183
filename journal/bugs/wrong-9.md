# wrong-9: loading a mended file doubled it, and one broken connection ended the checking of rows

**Found by** the tester of clients, a model. Mending one price made a second copy of every row, with status 0. After a node restarted, rows that did not fit went unlisted.

**Cause.** A derived id hashed the converted row, whose form follows from the whole column. A broken action of `_bulk` and its document counted as two rows, and as one once mended.
`CheckedAppend` took the first failed question as final.

**Fix.** An id from CSV hashes each cell as it would be typed alone, so neither other rows nor the index can change it. A broken action and its document are one row.
A question is repeated for 30 s. After that one stays open, and its answer turns the checking on again.

**Why not the raw text.** That would have changed every id. These stay as they were for a row whose cells each have their column's type.

**Tests.** `MisreadingTest.mendingOneRowChangesNoOtherRowsId`, `LoaderTest.aBrokenConnectionLeavesNoRowUnchecked`. `silentIndexersAreWaitedForOnceAndDoNotStopTheLoad` replaces a test that asserted that they are never asked again.

**What the first fix broke.** A tester, a model, loaded one file before and after an upgrade, and got half as many documents again. No rule for ids avoids that: `24` had two ids, by its column.
So a load into an index that exists now also deletes a CSV row's former id, where that differs. `MisreadingTest.aRowReplacesTheDocumentThatAnEarlierReleaseMadeOfIt` shows it.

**Cost.** Ids change for CSV rows with a whole number among decimals, or a number or boolean among text, and each such row logs a delete too. Rows without an id are encoded up to three times; not measured.
Rows below a broken action of `_bulk` get other ids than 0.3.0 gave them, and double if that release loaded the broken file.

**Left.** As the manual says, rows that are sent while the indexers have been silent for 30 s go unchecked, with a note and status 0.
