# Autocomplete, and what shop platforms send

**The problem.** Shops' autocomplete needs `completion` or `search_as_you_type`. And a platform stops at its first refused request, which is often the one that creates its index.

## Completion

| Choice | Option | Verdict |
|---|---|---|
| The index | Lucene's suggester, a weighted automaton in each segment | Not tried: it needs a postings format of its own, and ours merges by copying bytes |
| | A term for each input, all read for a prefix | One letter would read a twentieth of the catalog |
| | **That, and terms for the first 1 to 3 bytes, in the order of weight** | A short prefix reads only its answers. It costs four terms an input. Longer prefixes and fuzzy ones read all that fit |
| A context with a `path` | Indexed with the input, as in OpenSearch | A keyword changes in place, so the context would be stale |
| | **Read from the column** | Always current. A rare category reads further |

`search_as_you_type` is a text field with generated multi-fields. `null_value` is taken only when an index is created: a null makes no field, so a later one would index old documents differently on a replay.
A mapping's `_source` patterns shape hits, and the whole source is kept, since updates and `_update_by_query` would otherwise lose fields.

## The platforms' requests

`platforms.txt` has 55 requests that a model wrote in the shapes of Magento, Shopware, Spryker, Searchkick, ElasticPress and ElasticSuite. It read the index definitions of Spryker, Searchkick and ElasticPress; the rest is from memory.
51 are answered as OpenSearch 3.5 answers them, of which 9 only load documents, set aliases or add a mapping. Phrase suggestions are compared by their text alone.
The same model chose the requests and fixed the refusals, so others' requests will do worse.

Fixed for them: `store`, `ignore_malformed`, `{name}` in a template, patterns in a mapping's `_source`, `index_options: offsets`, `date_range`, `indices_boost` and queries on `_index`.
Still refused: a script sort; `more_like_this` (twice), which needs a get and a survey before its query exists; and `composite`, which needs buckets of several keys.

## A second model's requests

Another model wrote 142 requests with the options that it knew from platforms, and some beyond the plan. On three partitions 104 agreed with OpenSearch, two only we answered, and 34 were refused by name.
The other two differed in the settings that OpenSearch adds, and by 3% in a phrase suggestion's score: it weighs three words against their last two, and now so do we.
Combining features found [wrong-130](bugs/wrong-130.md) and [wrong-131](bugs/wrong-131.md). The fuzzing had had no custom analyser, dynamic template or scroll.

| Choice | Option | Verdict |
|---|---|---|
| `rescore` | A second search for the window's ids | Not built: a hit's two scores could come from two versions of it |
| | A window on each partition, as OpenSearch has on each shard | Not built: the layout would change the ranking |
| | **Each hit brings its second score, and the gateway cuts the window** | One view, and no more rounds. The whole window's sources and highlights are fetched |
| A bound on a `half_float` | Round it as the values are | The first guess. Three of three ranges differed from OpenSearch's |
| | **Round a `term`, and not a `range`** | As there, so `"lte": 4.3` misses a 4.3, which is held as 4.3008 |

Also added: `auto_generate_synonyms_phrase_query: false`, `terms` in the order of a `reverse_nested` or `filter`, and a collapse's `inner_hits` of size 0.
Among what stays refused: `aliases` in a new index, `routing`, `_forcemerge`, `_cat/aliases`, `_nodes/stats/METRIC`, `fielddata`, the decompounder, `pattern_capture`, `fuzzy_rewrite`, and fragments of the `plain` highlighter.

## Speed beside OpenSearch

One OpenSearch 3.5 node with one shard and no request cache ran beside a cluster with one indexer, each with a heap of 3 GB. Generated products had 4.5 variants on average, and a name in many analysed forms.
One client sent both the same random requests, in three turns each of about half a second, after 1 to 3 s of warming up. CPU is the median turn's, of all a server's processes, less its compilers and its idle use:
0.2 to 0.35 cores here, and 0.01 there. The 32 cores had a load of 40 to 180 from other work, and neither server was fully warm, so a difference under a half means little. The script was not kept.

Each cell has ms a request, as OpenSearch / shardlog. Bold is slower here.

| Request | 20,000 products: median | CPU | 400,000: median | CPU | CPU in an earlier, busier run |
|---|---|---|---|---|---|
| match | 2.8 / 2.5 | 2.3 / 2.3 | 6.9 / 4.3 | 5.1 / 4.6 | 8.0 / **8.4** |
| synonyms | 3.2 / 3.1 | 2.5 / 2.3 | 10.2 / 7.3 | 7.8 / **9.1** | 9.4 / **12.6** |
| edge_ngram | 2.4 / 2.0 | 1.9 / 1.6 | 5.6 / 3.0 | 4.1 / 2.5 | 6.2 / 4.0 |
| nested filter | 4.2 / 3.3 | 2.9 / 2.5 | 9.4 / 4.6 | 7.2 / 6.3 | 9.1 / 8.6 |
| nested filter, capped total | 3.8 / 3.1 | 2.9 / **3.0** | 10.3 / 5.1 | 7.8 / 5.5 | 9.0 / 6.7 |
| nested in category | 3.8 / 1.1 | 3.2 / 1.3 | 13.6 / 6.4 | 9.8 / 6.2 | 15.3 / 7.4 |
| inner_hits | 8.5 / 3.5 | 8.4 / 2.7 | 20.5 / 9.3 | 14.9 / 8.7 | 23.0 / 16.8 |
| nested sort | 4.5 / 3.3 | 2.9 / 2.8 | 11.5 / 10.4 | 8.4 / **12.4** | 7.7 / **13.3** |
| nested facets | 5.5 / 3.8 | 4.0 / 2.9 | 21.7 / **35.8** | 25.1 / **34.2** | 24.9 / **29.6** |
| nested facets, wide | 12.7 / 7.6 | 10.8 / 6.1 | 138.1 / 115.3 | 176.0 / 113.1 | 177.3 / 85.9 |
| function_score | 3.9 / 3.4 | 3.1 / 3.0 | 21.4 / 5.4 | 20.7 / 6.7 | 19.3 / 7.9 |
| match_phrase_prefix | 3.1 / 2.8 | 2.3 / **2.8** | 8.0 / 6.9 | 5.0 / **5.9** | 6.2 / **7.4** |
| search_as_you_type | 4.2 / 3.0 | 2.8 / 2.5 | 5.7 / 5.6 | 4.5 / **8.4** | 5.6 / **9.7** |
| wildcard | 7.5 / 7.1 | 2.5 / **2.7** | 7.7 / **10.0** | 5.2 / **10.9** | 7.7 / **10.9** |
| regexp | 1.6 / 1.1 | 1.3 / 1.1 | 3.4 / 3.2 | 2.7 / **3.8** | 4.1 / 3.0 |
| query_string | 5.6 / 2.8 | 4.2 / 2.8 | 20.3 / 5.1 | 20.4 / 8.0 | 25.5 / 9.8 |
| simple_query_string | 7.1 / 3.3 | 3.8 / 2.8 | 8.3 / 4.1 | 8.5 / 7.3 | 8.9 / 8.7 |
| boosting | 8.4 / 2.8 | 3.1 / 2.7 | 10.5 / 2.5 | 10.8 / 5.2 | 14.2 / 5.0 |
| date math | 3.9 / 1.8 | 2.3 / 1.4 | 3.4 / 2.7 | 3.1 / **3.4** | 3.2 / 2.7 |
| wrapper and names | 3.7 / 3.5 | 2.6 / **2.8** | 5.4 / 2.7 | 5.3 / 4.6 | 6.6 / 5.2 |
| highlight | 7.2 / 5.4 | 5.7 / 5.3 | 11.5 / 5.6 | 12.1 / 8.1 | 20.6 / 9.9 |
| collapse | 3.8 / 2.8 | 2.9 / 2.3 | 6.9 / 4.0 | 9.2 / 8.8 | 11.7 / 8.7 |
| collapse inner_hits | 11.7 / 11.1 | 12.8 / 10.0 | 9.4 / 8.1 | 19.9 / 12.4 | 26.2 / 15.2 |
| explain | 7.5 / 3.0 | 4.0 / 2.3 | 6.9 / 4.3 | 6.5 / 6.3 | 10.0 / 8.8 |
| stored, docvalue_fields | 4.4 / 2.8 | 3.2 / 2.4 | 5.7 / 3.9 | 5.6 / **5.8** | 6.8 / 6.5 |
| term suggester | 4.1 / **5.7** | 2.8 / **4.6** | 3.5 / **6.2** | 3.1 / **6.4** | 3.5 / **6.1** |
| phrase suggester | 3.5 / **5.3** | 2.8 / **5.1** | 4.4 / **4.9** | 3.6 / **4.5** | 3.6 / **4.6** |
| completion | 2.2 / **4.8** | 1.8 / **3.6** | 2.9 / **6.5** | 2.2 / **5.7** | 2.2 / **6.1** |
| fuzzy completion | 2.3 / **4.5** | 1.7 / **4.2** | 3.0 / **8.7** | 2.6 / **9.3** | 2.7 / **8.7** |
| filters | 3.4 / 2.4 | 3.5 / 2.2 | 4.8 / **5.8** | 6.5 / **7.9** | 7.1 / **9.0** |
| global | 4.5 / 3.0 | 4.4 / 2.4 | 15.0 / 7.7 | 18.5 / 9.5 | 16.3 / 9.0 |
| cardinality | 3.7 / 2.7 | 3.8 / 2.4 | 6.2 / **6.6** | 7.5 / **8.7** | 9.9 / 9.3 |
| top_hits | 14.5 / 5.9 | 12.2 / 4.9 | 12.7 / 10.8 | 22.2 / 17.3 | 29.7 / 13.4 |
| date_histogram | 4.8 / 2.9 | 3.3 / 2.5 | 4.3 / **7.3** | 5.2 / **9.7** | 5.8 / **10.5** |
| extended_stats | 2.3 / 0.8 | 1.6 / 0.9 | 4.8 / **6.2** | 4.8 / **8.5** | 5.4 / **9.3** |
| terms include | 2.5 / 1.7 | 1.9 / 1.3 | 3.1 / **5.1** | 4.6 / **7.4** | 5.4 / **8.7** |
| rescore | 4.8 / **5.4** | 3.5 / **4.4** | 5.9 / 5.4 | 5.6 / **7.7** | 5.9 / **6.2** |

| Gap | What a profile of the indexer shows |
|---|---|
| Completion | 59% is the scan of every input that fits a long or fuzzy prefix. By the code, all suggesters also wait for an empty search first |
| Nested facets | 39% is `Join.parentOf`, under `reverse_nested` |
| `date_histogram` | 54% is the query, and 17% the facet. Its category is an `integer` with several values, so the column is scanned where a keyword would have postings. The other slower facets, and the nested sort, have the same query |

Two changes followed, after the table. Each figure is from one to three more runs on a restarted cluster, and not in turn with the old build.

| Change | Share of the indexer's profile | CPU, ms | OpenSearch |
|---|---|---|---|
| Completions pass over blocks of 64 inputs by their greatest weight and least text, which are cached | The scan: 59% to 30% | Fuzzy: 8.7 to 11.6 became 5.8 to 6.9. Plain: 5.3 to 6.1 became 3.2 to 7.1, which shows nothing | 1.7 to 2.8 |
| Crossing a `Join` reads 256 links before it uses them | 48% to 29% | Nested facets: 30 to 35 became 25 to 27. Their median did not clearly fall | 22 to 25 |

Both are still slower. Half of the scan is now the reading of ids, since these weights rise with each newer segment.
Against a count of the catalog itself, all 200 completions were right here, and 163 in OpenSearch, which leaves some options out.

Loading the 400,000 into both at once took 789 µs of CPU a product here, with three copies of the log, and 596 there, with one. It ran at 2,123 and 1,844 a second. The first 20,000, cold, ran at 539 and 750, and six of our 20 bulks had failed items and were sent again; their errors were not kept.
Scrolls, `_reindex` and the writes by query were not timed.

| µs of CPU to change a price among 20,000, idle use included | Five turns |
|---|---|
| `set` of a product | 119, 29, 30, 21, 42 |
| `set_nested` of a variant | 95, 37, 46, 38, 56 |
| `_update` of a product | 88, 51, 72, 48, 73 |
| `_update` with all its variants | 285, 221, 251, 234, 304 |
| The last in OpenSearch | 1,341, 5,419, 1,381, 933, 827 |

So a variant costs at most 1.8 times a product by `set_nested`, and 3.2 to 4.9 times for a client that sends them all again.

## Two leads that were no bugs

- **Phrase suggestions scored 16% below OpenSearch's** in a tester's index of 150 documents with 40 distinct words. That index was one segment, where OpenSearch smooths by the number of distinct words. With several it takes the documents, as we always do. For two words, (490 / 600) to the power of 2 / ln 10 is 0.84. The manual now lists the difference.
- **A `rank_feature` takes `""` as no value,** as every number does, where OpenSearch rejects it. No search differs for a document that both take, and refusing it would need new rules of applying. It is listed too.
