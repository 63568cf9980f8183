# hang-900: a type-ahead got 503 under a feed that refreshes

**Fixed.** **Found by** the tester of [wrong-22](wrong-22.md)'s last fix, a model, on real processes. That fix caused it.

**How it showed.** A feed with `refresh=true` kept changing the first 50 terms of a prefix. On a green cluster, 3% of the `match_phrase_prefix` searches got 503.

**Cause.** Each further round searched a newer view, so the indexers never agreed on the terms, and the ninth round was refused.

**Fix.** The search is then answered, with each indexer's last choice of terms. Every hit matches. Which terms near the limit of `max_expansions` count can differ between partitions, as it does between OpenSearch's shards.

**Not taken.** Pinning each partition's view, as a scroll does. Every such search would hold memory.

**Test.** `GrowingMappingTest.aTypeAheadIsAnsweredThoughItsTermsNeverSettle` fails without the fix.

**Cost.** Such a search still takes its eight further rounds.
