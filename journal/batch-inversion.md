# Cutting an indexer's CPU for each write

**Problem.** With 5 million documents a bulk load was no faster than OpenSearch's, and in the whole database the indexers took 13 of 19
cores. A CPU profile of the load put 50% of an indexer in Lucene's `updateDocument` and its flush, 16% in the collector and 11% in merges.
Under partial updates, key lookups and JSON parsers took a further 17%.

All figures here are from a shared machine with a load average of 30 to 100. Compare them only within a row or a table. The published ones are in
[Earlier measurements](earlier-measurements.md).

| Option | Verdict |
|---|---|
| Update prices and stock in place | Run again with long texts, and lost or tied: see [the layout](index-layout.md#long-texts) |
| One replica indexes, and ships segments to the other | Not built. It could save at most half of the indexing and merging, and none of the applying, since gets and outcomes need it. The copy would depend on its peer, and equal digests would no longer show two independent results |
| Lucene's columnar `addBatch` | Not tried. It takes text as token streams, and their inversion was the cost |
| **Invert the whole batch by a counting sort, and give Lucene the result** | Chosen (573a831). A refresh has all its documents at hand, which Lucene's writer cannot assume |

One thread's CPU to turn a batch into a segment in memory, in µs for each document, best of 20:

| Batch | Lucene's writer | A draft |
|---|---|---|
| 10,000 documents of 58 ASCII words | 14.0 | 7.1 |
| The same with an accent in each text, so Lucene's tokeniser runs | 14.8 | 10.2 |
| 2,000 documents, each with 20 of 5,000 fields | 92 | 76 |
| One document | 126 | 122 |

The price is about 1,400 lines. `DrafterTest` compares every term, position, norm, point and column with Lucene's own. It caught one wrong guess: that
a text is ASCII if its UTF-8 is as long as it is. A lone surrogate encodes as `?`, and Lucene's tokeniser then drops the words before it.

## What the profile showed next

| Cost | Share of an indexer's CPU | Change | After |
|---|---|---|---|
| Lucene scanned a field's norms from their start for each term, whenever some document lacked the field | 7% (whole database) | Norms in an array | Under 1% |
| A lookup searched each segment's terms in turn | 9% (updates) | A Bloom filter for each segment | 3% |
| Three parsers for each partial update | 36% of all garbage (updates) | A scan for the spans of JSON that is known to be valid | One parser |
| Sources written 8 KiB at a time | 6% (whole database) | 128 KiB (562c05a) | 3% |
| A refresh created about 20 files, and `addIndexes` one more for each segment with new deletions | 32% on the index lanes (5,000 updates a second) | Small files stay in memory until a commit | 11% |
| ZGC ran without a break to stay under 1.9 GB | 14% (updates) | Aim for two thirds of the heap, unless memory is reserved (f319b85) | 8%; no gain in a bulk load |

On 8 cores shared with the client, the race went from 10,200 to 17,100 loaded documents for each core-second, and from 15,200 to 29,900 updates
(single runs: a06c48f with 3 million documents, and f319b85's settings with 4 million).

Half of `whole-database.json` (128 shards, two indexers, 50,000 writes and 500 queries a second, no switch) ran on 8 busy cores, old and new in turn. The
new side also has other changes, such as the warm-up.

| | b1ee728 | 791bb61 |
|---|---|---|
| Indexers' cores | 3.96, 3.69 | 2.74, 3.11 |
| Indexers' memory, GB | 7.7, 8.4 | 5.2, 7.9 |

In the second new run the load average reached 87, the generator ran late, and the indexers, which yield to other processes, fell 23 s behind and failed 18% of queries.

**What is left.** Merges are 13 to 20%. In a bulk load the collector still takes 15%, marking some eight objects for each changed document.
