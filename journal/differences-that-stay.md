# Differences from OpenSearch that stay, and suspicions about answers

A model went through the manual's table of differences. [wrong-470](bugs/wrong-470.md), [wrong-471](bugs/wrong-471.md) and [wrong-472](bugs/wrong-472.md) came of it. The verdicts below come from reading.

| Difference | Why it stays |
|---|---|
| Deleted documents in scores, fuzzy rarities, ties, `_doc`, `random_score`, a phrase prefix's terms, `sum_other_doc_count`, `timeout` | OpenSearch's answer depends on segments, shards or timing, so there is no one answer to equal |
| Exact `terms` and `cardinality` | OpenSearch estimates the same figure |
| Stop words in synonyms, buckets' edges, `**`, the total of `exists`, `track_total_hits`, a float's sort value, `-0.0`, a count read as a year, nested sorts, a keyword that an update respells | OpenSearch contradicts itself, loses hits or changes data |
| A number beyond its type, `collapse` of several values | OpenSearch fails. Failing too would break working programs for no gain |
| The names of zones | They depend on each JVM's tables, so replicas could disagree |
| A negative fraction of a millisecond | Not tried. It moves a date before 1970 by 1 ms |
| The parts of BM25 in `explain`, the types of errors | They would be features |

A new difference can be OpenSearch's fault too: it has miscounted a `post_filter` on fields that are not indexed.

| Suspicion | Verdict |
|---|---|
| The rest of [wrong-22](bugs/wrong-22.md) | It was reproduced later, and fixed |
| The rest of [wrong-27](bugs/wrong-27.md) | In the first 10 s of a cut an answer is old, but says so in `Shardlog-Lag-Millis`, and `max_staleness` refuses it. The manual promises no more |
| The rest of [wrong-37](bugs/wrong-37.md) | `-0` is fixed. The others are above |
| The answers without sources of [crash-1](bugs/crash-1.md) | The item has `get.error` in place of its source, so nothing wrong is said |
| The [inexact facet](check-of-detours-and-outage-reads.md) | Not settled. Nobody looked at it, and the journal lacks its request. The five beside it stated their error bounds |
