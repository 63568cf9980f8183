# wrong-9: loading a mended file doubled it, and one broken connection ended the checking of rows

**Found by** the tester of clients, a model. Mending one price made a second copy of every row, with status 0. After a node restarted, rows that did not fit went unlisted.

**Cause.** A derived id hashed the converted row, whose form follows from the whole column. A broken action of `_bulk` and its document counted as two rows, and as one once mended.
`CheckedAppend` took the first failed question as final.

**Fix.** An id from CSV hashes each cell as it would be typed alone, so neither other rows nor the index can change it. A broken action and its document are one row.
A question is repeated for 30 s. After that one stays open, and its answer turns the checking on again.

**Why not the raw text.** That would have changed every id. These stay as they were for a row whose cells each have their column's type.

**Tests.** `MisreadingTest.mendingOneRowChangesNoOtherRowsId`, `LoaderTest.aBrokenConnectionLeavesNoRowUnchecked`. `silentIndexersAreWaitedForOnceAndDoNotStopTheLoad` replaces a test that asserted that they are never asked again.

**Cost.** Some derived ids change: those of CSV rows with a whole number among decimals, or a number or boolean among text, and those below a broken action. Loading such a file into an index that 0.3.0 filled from it doubles these rows.
CSV rows without an id are encoded twice; not measured.

**Left.** As the manual says, rows that are sent while the indexers have been silent for 30 s go unchecked, with a note and status 0.
