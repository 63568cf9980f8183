# wrong-207: other hits than OpenSearch's for min_score and cross_fields

**Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** A boost around a `function_score` always counted toward its `min_score`. Lucene drops a boost where no scores are wanted, so in OpenSearch it does not count in a filter, a count or a sorted search. `cross_fields` blended fields whose analysers did the same, and OpenSearch blends only those whose analysers have one name.

**Fix.** Boosts are left out where Lucene drops them. The first fix did so in too many places ([wrong-330](wrong-330.md)). `HitFinder` takes a search as scored if a `top_hits` needs scores, so both see the same matches. `MultiMatchParser` groups by the name too.

**Test.** `PairedFeaturesTest`: `aBoostCountsTowardAMinScoreOnlyWhereItGivesScores` and `crossFieldsKeepsAnalysersOfDifferentNamesApart`.

**A rest, fixed later.** A boost on or around a `boosting` counted toward a `min_score` in its `positive`, since a `boosting` was a `FunctionScore`. It is now a query of its own, whose boost multiplies the result. `aBoostAroundABoostingDoesNotCountTowardAMinScore` shows it. Of 900 generated nestings, `nested` among them, 894 had OpenSearch's hits and scores. OpenSearch failed the other six with a 500, for a missing value that no document lacked.

**Cost.** The earlier answers were arguably better, but the manual promises OpenSearch's. A sort can now change the hits of such a query, and a field that names `standard` is no longer blended with one that names no analyser.
