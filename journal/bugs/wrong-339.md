# wrong-339: a completion's details were refused beside a query at its limits

**Fixed** in 0.6.0. **Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** `OptionDetails` wraps the query and the `post_filter` in four more clauses and one more level, which counted toward the request's limits. It came with the fix of [wrong-273](wrong-273.md). The second search for a `collapse`'s inner hits had the same flaw.

**Fix.** Both mark their search with `SearchPlan.WRAPS`, which gives its parsers, on indexers too, one more level and 16 more clauses. The first search has held the request to the limits.

**Not taken.** A member of the plan for the ids, as a slice has. It would not have served `collapse`.

**Tests.** `PairedFeaturesTest`: `aCompletionHasItsDetailsBesideTheLargestQuery` and `secondSearchesTakeTheLargestAndTheDeepestQuery`.

**Cost.** A client that sends the mark itself gets that much room too.
