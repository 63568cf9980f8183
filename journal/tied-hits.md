# One order for tied hits

**Problem.** Indexers ordered ties by Lucene's document numbers, which differ between replicas and change with merges. The merge then let
indexers take turns by a hit's place in their answers, which shifts with the page. Paging an idle index by price showed some products twice and others never.

| Option | Verdict |
|---|---|
| Mend only the merge, and ask for `preference` | No. A merge or a hedge between two pages would still reorder them |
| By id, read from the document | No. Every tie would cost a read of its source, which is not cached |
| A stored column with a hash of the id | Not built. Every write would pay, and older segments lack it |
| By id, through a segment's ranks | Not built. Ranks do not compare between segments |
| **A hash of the id, taken from a segment's keys when first needed** | Chosen (e43de07). Writes pay nothing, no format changes, and the first ties lie evenly on all indexers |

The median time of one search for 20 hits, in microseconds, on one thread over a million generated products in four segments. It is one run each,
on a busy machine, before (4c78113) and after. It leaves out messages and JSON.

| Search | Before | After |
|---|---|---|
| `match_all` | 84 | 268 |
| A keyword with 50,000 matches | 100 | 400 |
| Two filters | 883 | 1,385 |
| A rare word | 55 | 81 |
| A very common word | 280 | 1,062 |
| Three words | 600 | 834 |
| Two words, with a facet | 1,053 | 1,327 |
| A keyword, by price | 281 | 569 |
| Everything, by price | 204 | 594 |
| Everything, by a field of five values | 159 | 30,807 |
| The first search in a new JVM | 29,000 | 261,000 |

The last but one has 200,000 ties, each of which could come first. I guessed that Lucene was reading the field's index again whenever one tie displaced
another, and prevented that; it took 30,082, so that code is gone. Skipping the ties with high hashes (`TieSkipping`) brought it to 710, in a run on a
much busier machine, where "everything, by price" took 827. Its first version lost hits when the last hit got a better value and a higher hash. The
test passed until it was made to produce that.

## What it cost under load

On a quiet machine, the one-machine scenario's indexers took 11.4 to 13.3 cores at 8df87e4, against 9.9 to 11.6 in 0.2.0, and the whole run's query p99
rose from about 450 ms to about 1,100. Flight recordings of a smaller run (two indexers, 30,000 writes and 300 queries a second, 35 s, on a
very busy machine; two of 0.2.0 and three of later builds) showed no single cause. Threads' totals moved by a tenth between like runs.

| Found | Size | Done |
|---|---|---|
| A search whose hits all tie ran its query again in each segment with a hit, for the score | 2% of the samples | It scores one hit, or none for filters (161d532) |
| Searches waited while one read a segment's keys | 0.07 and 3.8 s of waits in two runs | A merge takes its segment's hashes (161d532). One run after: 0.16 s |
| Each request decoded its index's name several times | 1% | A plain name is recognised by its bytes (bc5d6bd) |
| Each refresh encodes every shard's newest page of rejections again, and each second counts them | 0.8% | Left |
| Compiling | About half of the CPU of the first 10 s, in both releases | The warm-up now has searches that skip. Not measured |

The checks of documents, `SearchMemory` and the hashing itself (0.4%) hardly showed. Scrubbing a snapshot begins after a minute, so these runs lack it.

I guessed that Lucene's sorting collector was the main cost, and wrote a plain heap of scores and hashes. It gained nothing, and is gone. Median CPU
microseconds of a search for 20 hits, over 200,000 of the scenario's products in six segments, one run each:

| | Filter | Two words | `match_all` |
|---|---|---|---|
| Every hit scored again | 271 | 438 | 310 |
| **One scored, or none** | 247 | 447 | 311 |
| That, with a collector of our own | 272 | 433 | 301 |
| Ties by document number, which is wrong | 243 | 372 | 97 |

A stored column was not built: it could save only the hashing, and each write and merge would pay for it.

Three alternating runs of 20 s against 0.2.0 at bc5d6bd, with load averages of 39 to 105, settled nothing: 3.9, 4.0 and 2.9 cores (the last fell
behind) against 4.2, 3.6 and 4.0.

## Edges of buckets

OpenSearch 3.5 counts a `float` of 19.99 under `to: 19.99`, and a histogram of 0.1 has keys like -2.9000000000000004. Its own filters disagree with
those counts, and a shop's facet leads to a filter. So we follow the filters, and the differential tests use edges that are exact in binary.
