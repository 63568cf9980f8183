# A facet of three values was wrong beside a large one

**Found by** a tester, a model, by reading, and shown on real processes. No release had it.

**How it showed.** Two indexes, or two partitions, had different commonest values. A `terms` of size 1 within a `filter` gave a value with 9,920 documents and an error bound of 9,065, where another had 12,160. Beside it stood a `terms` of 8,000 brands, each with a histogram. Without that, and on 0.6.0, it was exact.

**Cause.** An indexer [left out buckets](../facet-rows.md) far below the last one shown, and relied on a recount to mend a wrong guess. But a doubt within another aggregation recounts every `terms` of the search with 20,000 candidates. That passed the limit on buckets, so the first answer stood.

**Fix.** Fewer buckets are returned only if no `terms` of the search lies within another aggregation or has one within it. A doubt then recounts just its own facet. Such a recount was still refused past 65,535 values, until a flat facet's spare buckets came to count only as bytes. By arithmetic that allows about 400,000.

**Test.** `RecountTest.aFacetOfFewValuesWithinAFilterNeedsNoRecountHoweverUnlikeThePartitionsAre`, which failed before. It holds the cause; the refused recount was checked on real processes only.
