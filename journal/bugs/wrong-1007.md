# wrong-1007: a facet within an inexact one claimed to be exact

**Fixed. Found by** a tester, a model, who saw [six inexact facets](../check-of-detours-and-outage-reads.md) and looked at five. The sixth request was not kept, so this is a cause that fits it, and may not be its own.

**How it showed.** 1,166 searches of random facets over up to three indexes were compared with counts made outside. 373 inner `terms` were wrong with an error bound of 0, and each lay within a `terms` that stated a bound. No other facet was wrong.

**Cause.** A part that leaves a bucket out gives nothing for the aggregations within it. The inner `terms` added up the errors of only the parts that it saw.

**Fix.** It adds what the buckets around it may lack. After that, none of 783 searches broke the promise. Below a `nested`, the bound counts documents and the buckets count objects, so it tells only that the counts may be low.

**Ruled out,** by reading and by those runs: ties at the last bucket, orders by key or rising count, `missing`, `min_doc_count`, sought values that a part lacks, and two facets in doubt at once. With `min_doc_count: 0` within a bucket, only the parts that have the bucket list their unused terms, as in OpenSearch; the manual says so.

**Cost.** None. **Test.** `RecountTest`.

**Checked by** a tester, a model, on real processes. 1,607 random searches with `terms` up to three deep, over four partitions on two indexers, all kept within their stated bounds.
