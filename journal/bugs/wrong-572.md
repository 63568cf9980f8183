# wrong-572: a boost of 0 around a min_score dropped every hit

**Fixed** in 0.6.0. **Found by** a tester, a model, beside OpenSearch 3.5, in 8 of 250 generated queries. It is a rest of [wrong-207](wrong-207.md).

**Cause.** The 0 counted toward the `min_score`. Lucene takes a query with a boost of 0 for a `constant_score`, which no boost enters.

**Fix.** `Translator` does the same.

**Test.** `PairedFeaturesTest.aBoostOfZeroDoesNotCountTowardAMinScore`, and `typing.txt` beside OpenSearch.

**Cost.** None.
