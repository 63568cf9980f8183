# wrong-871: a prefix in a `search_as_you_type` missed documents

**Fixed.** **Found by** a tester, a model, in a query string. A developer, also a model, found it in `prefix` and `match_bool_prefix` too.

**How it showed.** The prefix `oak d` found nothing in the field itself, and `la` missed a text that ends in `lamp` in `._2gram`. In `._index_prefix`, a prefix had a constant score.

**Cause.** Only a `query_string` looked a prefix up in `_index_prefix` ([wrong-627](wrong-627.md)). In OpenSearch, every query does for one of up to 20 characters.

**Fix.** `TermPrefix.among` does it for all of them.

**Test.** The requests to `starred` in `typing.txt`.

**Cost.** As in OpenSearch, such a prefix is no longer highlighted in the field itself.
