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

## Edges of buckets

OpenSearch 3.5 counts a `float` of 19.99 under `to: 19.99`, and a histogram of 0.1 has keys like -2.9000000000000004. Its own filters disagree with
those counts, and a shop's facet leads to a filter. So we follow the filters, and the differential tests use edges that are exact in binary.
