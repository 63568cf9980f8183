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

Completion has not been timed beside OpenSearch.

## The platforms' requests

`platforms.txt` has 55 requests that a model wrote in the shapes of Magento, Shopware, Spryker, Searchkick, ElasticPress and ElasticSuite. It read the index definitions of Spryker, Searchkick and ElasticPress; the rest is from memory.
50 are answered as OpenSearch 3.5 answers them, of which 9 only load documents, set aliases or add a mapping. Phrase suggestions are compared by their text alone.
Two more, with `indices_boost` and `_index`, are answered too, but have yet to be compared, and so are not in the file.
The same model chose the requests and fixed the refusals, so others' requests will do worse.

Fixed for them: `store`, `ignore_malformed`, `{name}` in a template, patterns in a mapping's `_source`, `index_options: offsets`, `date_range`, `indices_boost` and queries on `_index`.
Still refused: `more_like_this` (twice), `composite`, `rescore` and a script sort. `half_float` is refused too, and is not among them.
