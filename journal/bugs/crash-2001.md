# crash-2001: changing long lists stopped both replicas

**Found by** a tester, a model.

**How it showed.** Products with lists of 2,000 numbers got new lists while they loaded. Both indexers, of 1 GiB, ran out of heap in the same merge.

**Cause.** `ColumnCopy` held twelve bytes for each value of a changed column, for every input of the merge at once, and the merge declared no heap.
The writer had the same mistake three times. It asked only whether any room was left before it loaded a column. One large value could make all its cells eight times as wide. And a short write could replace a long list, which views then keep.

**Fix.**

- A merge streams the column. For a keyword it lists the postings of an eighth of the terms at a time.
- It declares what is left: 32 bytes for each document, and 16 for each term. It joins no more documents than fit the room that is kept for merges.
- A change reserves its column, the new arrays that it may force, and its long lists (`ColumnWriter.reserve`). If they do not fit, its document is indexed again, as before when the budget was full.
- Columns that are loaded ahead for new segments share one count.

**Cost.** A merge goes through a changed list of keywords about nine times more. At 256 MiB a merge joins at most 1.4 million documents, and at 1 GiB 6.5 million, where the format allows 8.4. A change of a column that is larger than the budget costs what new text does.

**A test that then failed.** `FollowingTest.aFollowerThatHasFallenBehindCatchesUpThoughItsBufferIsSmall` read 1,512 ms against 1,500. The cause was older: [hang-2310](hang-2310.md).

**Tests.** `LongListsTest`, and `StoreMemoryTest.aShortChangeOfLongListsStaysWithinTheBudget`.
