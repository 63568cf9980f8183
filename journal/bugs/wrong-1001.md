# wrong-1001: options that were accepted and not heeded

**Fixed. Found by** a tester, a model, from public bug reports.

**How it showed.** `"size": 10` made a `_delete_by_query` stop after ten documents, and report success. `_source` in an `_update_by_query` did nothing.

**Cause.** A wrong guess, that `size` in the body is an old name of `max_docs`. It is the size of a batch.

**Fix.** Both act as in OpenSearch, but [a deletion with `size` alone is refused](loss-1130.md). A script then listed the names that a parser allows and its file never reads, and about 120 requests with such options went to both servers.

| Now | Options |
|---|---|
| Heeded as in OpenSearch | A phrase suggester's `separator` finds shingles, and no longer joins the answer's words |
| Refused by name | Two values of `max_docs`; `slice` with `slices`; a malformed `slices`, `scroll`, `search_type`, `allow_no_indices` or `allow_partial_search_results`; `df` and its kin without `q`; `slop` with `bool_prefix`; a completion's unknown `analyzer`; a `tokenizer` beside an `analyzer` or `field` in `_analyze`; `whole_source` in a list of inner or top hits |
| Refused by name since, because they changed an answer | `slice` without a scroll or a point in time; `q` beside a body's `query` in `_count`; the marks of a second search, `wraps.` and `indices_boost.`; a phrase or completion suggester's `shard_size` below its `size` |
| Still taken, where OpenSearch refuses. None changes an answer | Malformed values of options that do nothing, such as `realtime` and `collect_mode`; any metric of `_stats`; `q` beside an empty body in `_count`, which a client may send by itself |

**Tests.** `WritesByQueryTest`, `OddOptionsTest`.

**Checked by** a tester, a model, on real processes. 22 sets of options went to `_update_by_query` and `_delete_by_query` on both servers. Where both took one, the same documents were left, except that with `slices` OpenSearch rounds `max_docs` down.

A second tester, a model, sent about 40 searches and analyses to real processes of 0.6.0 and of this release. Those of the table's refusals that it sent named their option, and the sound forms beside them were still taken.
