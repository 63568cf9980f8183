# wrong-1000: a read token got the fields that `_source` hides

**Fixed. Found by** a reader of the manual's caveats, a model, on real processes.

**How it showed.** A mapping excluded `supplier_note`, and a storefront's token got it with a get.

**Cause.** The whole source is kept, so that updates and rebuilds lose nothing, and only the finished hits of a search were filtered. Gets, `whole_source`, `fields`, highlights, nested inner hits, completions, exports, the feed, the log and the reasons of rejections all read the whole one. There were three more ways:

- `top_hits` within `nested` filtered an object by paths from the root, which matched nothing.
- `Search.hasDetails` asked only the first index. A search of a plain index and a hiding one then fetched late sources by a get.
- `PUT _mapping` with `"_source": {"enabled": true}` removed the patterns. OpenSearch refuses that.

**Fix.** The mapping's filter runs where a source is read for an answer, before the request's own. That replaces the filter in `HitDetailer`. `HiddenFields` says who may see more: a token that also has `write`.

| Choice | Taken | Why not the other |
|---|---|---|
| Gets hide from every token, or only from read tokens | Only from read tokens | It is OpenSearch's answer and was tried first, but [a document that was written back lost them](loss-1130.md) |
| The log, feed and exports leave fields out, or refuse | Refuse, page by page | A mirror or a backup would lack them and not know |
| A deleted index | Its name is marked for good | Its records outlast its mapping, and do not tell their generation |
| `_reindex` into an index that hides less | Refused unless `whole_source` says which | Copying shows them, and leaving them out loses what 0.6.0 copied |
| Not to store them, as OpenSearch | No | An update or a rebuild would lose them |

**Cost.** A get looks up its mapping. A page of the log or the feed, for a token without `write`, confirms the metadata as a get does, and one of the log is decoded once more.

**What is left.** An index that was deleted before 0.7.0 has no mark, so its records are closed only while its mapping is kept for restores. Indexed values can be searched and aggregated, as in OpenSearch.

**Test.** `HiddenFieldsTest`.

**Checked by** a tester, a model, on real processes. A read token got no hidden value from 21 kinds of get and search, with wildcard patterns, dotted names, `copy_to` and two levels of `nested`. Its waiting reads of the log and the feed got 403 for writes through an alias, and to an index that a template was just making. Restores and marks after `recover` were not tried.
