# Keeping Lucene's fields within the heap

**Problem.** 125 indexes of 300 fields that were written at once stopped an indexer of 1.2 GB, and so did 1,000 that were written once.
With ZGC, a field cost 1,350 bytes in each segment that had it (1,490 in the first), nearly all in Lucene's own readers, and about 115 µs to write.
So 1,000 such indexes need over 600 MB with one document each, and four times that with documents in four partitions.

| Option | Verdict |
|---|---|
| Refuse new fields when the heap is short | No. A replica's own trouble would decide a write |
| Put many users' fields into one Lucene field | No. It changes the format of a store that is to be replaced |
| Segments and merges by groups of indexes | Not built. It would bound each merge, but not what stays in memory |
| **Count fields times segments; a batch waits for room while replicas compact** | Chosen (905b1bd) |

**A wrong guess.** Batches first ended at 21,000 fields. The indexer lived, but after 100 s it had not indexed the first 1,000 documents, since a field
costs as much to write for one document as for many. A batch may now be as wide as a merge.

One run each, on a busy machine, with one indexer of 1.2 GB, four partitions, and documents of 150 strings and 150 numbers:

| Load | Result |
|---|---|
| 8,000 documents for 125 indexes at once, shortly before 905b1bd | All were searchable after about 135 s. Some collections began at 92% of the heap |
| One document for each of 1,000 indexes, at 905b1bd | 875 became searchable, gets found the last one, and health named the memory. With 2 GB, a restart indexed all |

**Left.** A partition that waits indexes nothing for any index, and only a larger heap frees it: the drop of a deleted index comes behind the batch that waits.
The budget is 70% of the heap and overlaps the others, so full buffers and caches at the same time could still exhaust it.
