# wrong-627: a `query_string`'s prefix in a `search_as_you_type` was not ranked

**Fixed.** **Found by** a tester, a model, on real processes.

**Cause and fix.** It was a `prefix` query, whose score is constant. As in OpenSearch, it is now the term in `_index_prefix`.

**Test.** Requests at the end of `typing.txt`, which OpenSearch answers too.

[wrong-870](wrong-870.md) and [wrong-871](wrong-871.md) are the rest of its kind.
