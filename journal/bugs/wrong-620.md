# wrong-620: an analysed prefix ignored `default_operator`

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** In a `simple_query_string` with `and`, `t-sh*` found `shirt`.

**Cause and fix.** `Leaves.prefix` joined its words by `or` in that kind of query. It now takes the operator.

**Test.** Requests at the end of `typing.txt`, which OpenSearch answers too.
