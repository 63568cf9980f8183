# Storefront search

**The problem.** One of 62 requests in the styles of shop platforms was accepted. Vendure needed `collapse` and `cardinality`, Searchkit highlights and
prefix matches, and Spring Data `query_string` and `wrapper`. A recording proxy showed what each sends. The other options below were ruled out on paper.

| Feature | Chosen | Not chosen |
|---|---|---|
| Query strings | Lucene's parsers, on each indexer, by way of the plan that it could already parse again | On the gateway: it has no Lucene, and stop words change a string's structure |
| `collapse` | One pass that compares ranks, and reads keys only for a match that may lead its group | Asking for more hits until there are enough groups: unbounded when groups are large |
| `cardinality` | Exact hashes, then hash4j's UltraLogLog, whose state depends on no order | The smallest hashes: 128 KiB from each indexer for a like error |
| Highlights | Lucene finds the matches, and `Fragments` cuts | Lucene's own cutting, whose fragments are not OpenSearch's |
| `function_score` | The view's columns, with a bound for each segment | Lucene's, which sees prices as the segment was built |
| Suggesters | Indexers count, and the gateway chooses | Lucene's spell checker on each partition: a word that one lacks would get suggestions there |

## Wrong guesses

The first comparison with OpenSearch 3.5 differed in 135 of 1,500 generated searches. Most were the first of these.

- A collapsed hit with no value has no `fields` at all, and not a null.
- The last word of a `match_bool_prefix` is a prefix only if nothing follows it, not even a stop word.
- `ALL` leaves out the complement of regular expressions.
- Lucene 10.6's parser makes one clause of a run of words, where OpenSearch's makes one of each. That changes `minimum_should_match`.
- Lucene's limit on determinizing does not bound its time: `(a?){2000}` took 22 s to be refused, and `(a?){500}` 2.9 s. So repeats and optional parts are counted first.

The generator avoids three things in which OpenSearch disagrees with itself. It fails to score `top_hits` under `global`, it does not highlight a phrase prefix within a
`function_score`, and with `"track_total_hits": false` its `boosting` can miss matches of a `range`.

## Timings

These show only what is far off. The machine's load average was over 100, so waiting for a core is most of each figure. One indexer and a one-shard OpenSearch had the same 200,000 made-up
products, and got each request in turn. Each is the median of 60, in ms, from one run.

| Search | OpenSearch | shardlog | Search | OpenSearch | shardlog |
|---|---|---|---|---|---|
| A plain `match` | 18 | 23 | `highlight` | 18 | 26 |
| `collapse` | 18 | 24 | `match_bool_prefix` | 14 | 22 |
| `collapse` of all, by price | 22 | 28 | `match_phrase_prefix` | 21 | 39 |
| `cardinality` | 21 | 22 | `wildcard` | 32 | 44 |
| The same in 50 buckets | 27 | 45 | `query_string` | 24 | 20 |
| `top_hits` in 10 buckets | 32 | 42 | `function_score` | 20 | 13 |
| `include` | 22 | 23 | A term suggestion | 20 | 28 |
| `date_histogram` | 15 | 18 | A phrase suggestion | 19 | 21 |

A scroll by `_doc` through them all, 1,000 at a time, took 27 and 30 s against 4.5 and 5.6 s. It read the id of every candidate for its sort value, and now sorts by the hash alone; that gain
is not measured. It still reads sources in the order of their hashes, where OpenSearch reads them as they lie.
