# wrong-870: an analysed prefix missed its synonyms' words, and scored otherwise

**Fixed.** **Found by** a tester, a model, beside OpenSearch 3.5. A developer, also a model, mapped the kind with 3,000 generated prefixes.

**How it showed.** All of these take `analyze_wildcard`, but for the last two.

| Request | Was |
|---|---|
| `desk*`, with the synonyms `desk, table` | Two whole words, so `desktop` and `tables` were missed |
| `oak-de*` in a `search_as_you_type` | Scored without the rarity of `de` |
| `oak-desk-la*` with `minimum_should_match` | The minimum was ignored |
| A `simple_query_string` that also lists a number's field | Refused |
| A `simple_query_string` with an `analyzer`, in a keyword | The prefix was not analysed |
| The fields `t^2` and `t` | The boost was lost |

**Cause.** The prefix became a `match_bool_prefix`, which reads synonyms as a graph. OpenSearch's query strings only group the words by position.

**Fix.** `Leaves` makes a clause for each position. The flag that [wrong-621](wrong-621.md) gave `BoolPrefix` is gone.

**Test.** The requests to `starred` in `typing.txt`. Of 4,000 generated prefixes, four were still refused, for [wrong-810](wrong-810.md).

**Cost.** None measured.
