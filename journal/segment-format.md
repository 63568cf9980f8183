# Segments that are cheap to build and to merge

**Problem.** On the retail catalog, a new text cost a copy 180 µs to invert and up to 270 to merge, against budgets of 90 and 55. Lucene's writer of terms and postings was 51% of the first and 86% of the second.
Much of that goes to impacts and a trie of the terms, and searches here read no impacts.

All figures below are a thread's CPU on a shared machine with a load average near 100, where the old inverter takes 300 µs and not 180. Runs differ by a fifth, so compare within a table, and trust no smaller difference.

| Option | Verdict |
|---|---|
| Records of variable-length numbers, merged by copying bytes | A prototype, on a faster machine: inverting 166 to 87 µs, merging 186 to 55. It could not skip, kept its terms among the postings, and scanned all terms that share eight bytes, as every document's key does |
| **Bit-packed blocks with skips, and terms in groups of 16 in a file of their own** | Chosen. A merge has to renumber every document anyway, and unpacking takes no branch. It is as small as Lucene's |
| A buffer of postings in memory, to spare the first merge | Not tried |

## In steady state

`PartitionBench`, old and new at the same time on different cores, one run each.

| | Invert, µs a text | Merge, µs a rewrite | Merge, µs a text | Disk, MB |
|---|---|---|---|---|
| 0.6 million products | 303 to 180 | 112 to 33 | 319 to 92 | 1,027 to 1,036 |
| 1.5 million | 300 to 159 | 105 to 27 | 343 to 92 | 2,591 to 2,506 |
| The same, scaled to the budgets' machine | 180 to **95** | 63 to 16 | 206 to **55** | |
| 0.6 million, where every upsert has new text | 283 to 158 | 83 to 30 | 203 to 108, with one more large merge | 1,098 to 1,029 |

So merging meets its budget, and inverting misses it by 5 µs.

## Each change

One thread builds batches of 900 documents, and merges eight of them with a tenth dead. Each row adds to the one above, in two runs, in µs a document.

| | Retail: invert | Merge | ESCI: invert | Merge |
|---|---|---|---|---|
| Before | 258, 321 | 95, 113 | 154, 198 | 63, 84 |
| The format | 279, 203 | 45, 40 | 118, 205 | 25, 39 |
| A radix sort of all words, in place of a hash table of terms | 166, 156 | 45, 41 | 131, 158 | 31, 34 |
| Lucene's tokeniser only for the parts of a text that are not plain ASCII | 168, 159 | 45, 42 | 101, 157 | 22, 35 |

A third run of the format alone took inverting retail from 250 to 199. The last row's gain is within the noise.

| Tried alone, on top of those | Effect | Kept |
|---|---|---|
| No second reading of a merge's inputs for Lucene's checksums | Merges 36.4 to 35.6, and larger ones 23.1 to 20.1. It was 6% of their profile | Yes |
| Writes of 128 KiB for postings | None | No |
| zstd at level 1 or 2 | No faster, and sources 10% or 6% larger | No |

## What it costs

| | Lucene's | Now |
|---|---|---|
| Bytes a document without sources: segments of 900, 6,500 and 47,000 | 1,058; 796; 610 | **1,180; 853;** 592 |
| The same for ESCI: 900 and 6,500 | 753; 604 | 717; 596 |
| Finding a term among 47,000 documents, µs | 3.9, 4.9 | 2.1, 1.9 |
| Counting a phrase | 112, 331, 377 | 192, 192 |
| Counting a prefix | 2,455, 2,983, 2,446 | 2,140, 2,902 |
| Listing a fuzzy word's terms | 3,555, 2,469, 3,088 | **3,670, 3,307, 3,704** |
| 30 of 3,000 fields in each document: invert; merge | 556; 229 | 482; 156 |

Fuzzy words are up to a third slower, since they seek where Lucene walks its trie. Phrases show no clear difference.

## How many to merge at a time

A model of the rules over 100 minutes, for 1.5 million products with the scenario's skew:

| Rule | Rewrites of a text | Segments |
|---|---|---|
| 4 | 6.0 | 11 |
| 5 | 6.9 | 12 |
| 5, and large ones only for their dead | 4.3 | 13 |
| **8, as before** | 3.3 | 18 |
| 14 | 2.5 | 25 |

A prototype with 14 had measured 3.0 rewrites against 5.3, and 31 segments against 21. The runs above have 2.9 to 3.4 with the old rule, so there is less to gain than it seemed.

The third row was built ("Merge five segments at a time, and leave the large ones") and taken out in the next commit. At 0.6 million products it took a search from 1,535 to 1,497 µs, and merges from 0.14 to 0.22 cores; at 1.5 million,
merges from 0.35 to 0.44. That pays from about 2,400 searches a second for each copy, saves a tenth of a core at the peak's 5,000, and costs every bulk load.
It also failed three tests, which were not traced: two in `MergeRulesTest` and `IndexStoreTest`, and `IndexerMemoryTest`, which held 19.2 MB against its 17.8.

## Wrong guesses

- That the format would halve inverting by itself. The table of terms was then a quarter of it: half a million possible words miss the cache.
- That a text can be divided after any space. Lucene drops words before half of a surrogate pair at the end of its buffer, so such a text stays whole. `InverterTest` caught it.
- That a segment costs a search 15 to 20 µs, as 25 against 77 segments suggested. A small one costs about 7.

## What is left

A text has about 250 words and 1,800 bytes. At 50 ns a word, 100 MB/s of compression and 1 GB/s of JSON and files, the roofline is near 35 µs on the budgets' machine, and about 5 for a rewrite.

Inverting now has no peak: compressing 19%, finding words 16%, sorting 14%, writing postings 13%, and files 7%. Another 11% is Lucene's writer for keywords and numbers, which writes them in memory only to have them read and written again.
That is 38% with thousands of fields. Showing those values as a reader, as the text is, comes next. After it come the growing arrays (8%), and a walk of the terms for fuzzy words.
A refresh of ten documents still takes up to 10 ms.
