# wrong-130: an unfinished word with a long synonym matches nothing where nothing is scored

**Found by** a model that sent shops' requests to a cluster and to OpenSearch. With the synonyms `tv, flat screen`, a `match_bool_prefix` for `tv` counted 0 products where OpenSearch counted 95.
Counts, filters, facets alone and sorts by a field were wrong; a search by score was right. No release had it.

**Cause.** Such a word becomes a phrase prefix, whose terms come from the survey. `BoolPrefix` asked for a survey only if it was scored or fuzzy.
The comparison with OpenSearch had tried prefixes with synonyms only with scores.

**Fix.** It always asks. The gateway has no analysers, so it cannot tell which texts have synonyms. An unscored `match_bool_prefix` therefore takes one more round on several partitions.

**Tests.** `SynonymsTest.anUnfinishedWordKeepsItsLongerSynonymsWhereNothingIsScored`, and `ranking.txt`.
56 queries of all kinds were then compared without scores: alone, negated, and as the filter of hits, of a facet and of a function. None had the same fault.
