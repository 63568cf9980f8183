# wrong-13: undeclared differences from OpenSearch

**Found by** the testers of search, reports and clients, which are models.

| Difference | Cause, and fix |
|---|---|
| Only `must_not`, with a minimum | The minimum applied to no clauses. It is ignored |
| `missing: 2.5` | It was cut to the field's type. The field is read as doubles |
| An empty search box | No text was `false`, as in a document. In a query it is no boolean |
| Fuzzy scores after a keyword is cleared | Estimates: see wrong-17 |
| A field listed twice, and `*^2` | Boosts were multiplied, and the pattern was not seen as lenient |
| `cross_fields` on sparse fields | OpenSearch caps a word's frequency by the sparsest field's words |
| A `range` of one boolean, `avg_as_string`, `_source=false` with includes | Each follows OpenSearch |
| Three `terms` within each other | Spare buckets passed the limit. The search is then sent again with fewer |
| A late page | Every earlier hit came with its source. Only those around the page do |
| A rounded `search_after`, `track_total_hits: -1`, blank lines in `_bulk` and `_msearch` | They are taken |

Five more were then sent to OpenSearch 3.5 and to this release, side by side.

| Difference | Verdict |
|---|---|
| In `stats` of a boolean, `min_as_string` was `"false"`, which a script takes for true | Fixed: it is `false`. `AggregatingTest.theStatsOfABooleanHaveBooleans` |
| `-0.0` | Declared. Ours is the right answer: OpenSearch's `"gte": 0` misses it |
| `-` in a list of indexes, also in a `DELETE` | A 400 that names it, and nothing changes |
| `PUT /ALIAS/_mapping` on several indexes | The same |
| A zone's name in a date | A 400 for a `date` field, and `text` for a dynamic one, which is now declared. Taking it would make a write's outcome depend on each JVM's table of zones |

**Tests.** The last section of `edges.txt`, which is compared with OpenSearch 3.5; three in `SearchingTest`; `LatePagesTest`. The rounded `search_after` and the nested facets were not compared with OpenSearch.

**A tester's finds against the fix.** Thinning the spare buckets in advance made exact facets inexact; now it waits for a refusal. A late page over two indexes fetched too much, since places count within each; now each index's
lacking sources are asked for in turn, and those in hand are kept.

**Cost.** A late page can take another round for each index, and nested facets one more. Not measured.
