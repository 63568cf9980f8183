# crash-2000: searches of long lists filled an indexer's heap

**Found by** a tester, a model.

**How it showed.** 100,000 products each had a list of 2,000 numbers. A few `term` searches of it, with a read token, ran an indexer of 1 GiB out of heap.

**Cause.** The cache learnt a structure's size only once it was built. A column takes a byte or more for each value, and a `ValueIndex` four, with no bound on the values of a segment.

**Fix.** A `Census` of the values gives the size first, and `SegmentCache.getIfRoom` reserves it, by the rule that derived structures had already: one key may have half of the cache.

| With no room for | A search |
|---|---|
| A column, or its `ValueIndex` | Reads the files. The census is kept, so asking again costs nothing |
| A join's parent of each child | Seeks it among the parents' starts |
| Those starts, or a facet's numbers of terms | Takes them of its own memory, and gets 413 or 429 if that is full |
| The hashes of `cardinality` | Hashes each value as it comes |

A search holds what it has got even after eviction, so one search of many such fields could have held many caches' worth. `Evicted` counts those bytes until the searches that were running have ended.
Nothing large is loaded while they and the loads in progress pass half of the cache. A `ValueIndex` also listed a document once for each matching value, and now does so 65,536 at a time.

**Rejected.** Counting evicted values until the collector frees them: a column in the old generation could stop all loading for minutes. Charging each search for every column that it reads: shared columns would count many times, and ordinary searches would get 429.

**Cost.** A field whose columns pass half of the cache is read partly from the files. Each search takes one more lock twice. In three alternate runs on crowded cores, a filtered search with a facet took 61, 63 and 97 µs, against 57, 79 and 126 before, which is within the noise.

**Tests.** `LongListsTest`, and `SummarizedSearchTest` with no cache.
