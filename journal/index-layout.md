# How documents lie in Lucene

**Problem.** At 100,000 writes a second with two replicas, indexers apply 200,000 writes a second, three quarters of
them changes to a price or a stock count. Lucene indexes some 36,000 small documents a second on a thread, so the
layout decides whether the database fits the machine.

**Method.** `LayoutTrial` (commit c9ef17e, removed after it) gives raw Lucene one partition's share: 32 shards, 7,500
Zipf writes per refresh, 24% of them upserts of 1.5 KB. It counts the thread's CPU time over 60 refreshes, after 60 to
warm up, with merges in line. JSON is left out. Each row is one run, on a shared machine with other work on it.

| Layout | Documents | CPU per write | Bytes written per write | CPU per search |
|---|---|---|---|---|
| **One index; re-index once per refresh; source as a binary doc value** | 62,500 | **13.6 µs** | 2,477 | 91 µs |
| The same, but numbers and a patch updated in place | 62,500 | 16.0 µs | 1,814 | 93 µs |
| The same as the first, but a Lucene update per write | 62,500 | 19.1 µs | 3,517 | 87 µs |
| The same as the first, but the source as a compressed stored field | 62,500 | 26.9 µs | 2,487 | 90 µs |
| The same as the first, but an index per shard | 62,500 | 29.5 µs | 2,502 | 1,461 µs |
| **The first** | 625,000 | **22.1 µs** | 2,608 | 399 µs |
| In place | 625,000 | 31.7 µs | 3,207 | 345 µs |

**Choice.** The first. An index per shard makes a search 16 times dearer. Compression doubles the cost of a write and
saves nothing on random filler; the price is that real text is stored uncompressed too.

Updating in place was the favourite beforehand, and lost. Lucene rewrites a segment's whole column at each refresh that
touches it, so the cost follows the size of the index and not the number of changes. Its search figure flatters it,
since the trial never consults the updated columns.

Merging later (a floor of 2 MB, 16 segments a tier) wrote 12% less and made searches 25% dearer, so the defaults stay.

## Long texts

In place should do best with much text and only changes of price. The trial at dc27c44 has 1,250,000 documents of 58 words and no upserts. All four runs
shared a busy machine at the same time.

| Writes in a refresh | Re-index: CPU and bytes for a write | In place |
|---|---|---|
| 30,000, as at full speed | 44 µs; 1,204 | 42 µs; 1,853 |
| 750, as at 5,000 a second | 81 µs; 2,081 | 114 µs; 5,164 |

It ties at best, and that is against Lucene's own inverter, which [indexers no longer use](batch-inversion.md).

## The collector

On a real cluster at 100,000 writes and 1,000 queries a second, a recording showed an indexer stopped for 1.9 s of 12 s
under G1 with a goal of 10 ms: 64 young collections of 29 ms on average. The documents of a refresh live just long enough to be copied.

One 60 s run then gave one pair of indexers G1 and the other pair ZGC, so that both met the same load. The machine was
badly oversubscribed (a load average of 65 to 89 on 32 cores), so only the comparison means anything.

| Collector | Get p99, median of the last nine 5 s windows | Cores per indexer |
|---|---|---|
| G1 | 320 ms | 1.7 |
| ZGC | 92 ms | 1.5 |

ZGC had the lower p99 in all twelve windows, so indexers use it, except on machines of four cores or fewer.
