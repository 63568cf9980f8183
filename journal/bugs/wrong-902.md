# wrong-902: four differences in highlights and analysed prefixes

**Found by** a tester, a model, on real processes beside OpenSearch 3.5.

| How it showed | Cause | Outcome |
|---|---|---|
| A highlight of `*` marked `_index_prefix` | In OpenSearch, a pattern stands for no part of a `search_as_you_type`, not even the field itself | Fixed in `Highlight` |
| A `simple_query_string` prefix with `analyze_wildcard` on a boolean got 400 | Only numbers and dates were exempt | Fixed in `Leaves`: it finds nothing |
| That prefix finds a keyword with `"index": false`; OpenSearch finds nothing | OpenSearch's own bug: the same prefix finds it in a `query_string`, or without the option | Kept, and listed in the reference |
| With an `analyzer`, such a keyword is highlighted; in OpenSearch it is not | OpenSearch's own bug: it turns one value into a range over the column, which it does not mark. It marks `terms`, `prefix`, `wildcard`, `regexp` and `range` there | Kept, and listed |

In OpenSearch, the analysed prefix `T*` finds a true boolean by its inner spelling, and `true*` does not. That is not copied, and is listed too.

**Cost.** A `search_as_you_type` must be named to be highlighted.

**Tests.** In `PairedFeaturesTest`, `aSearchAsYouTypeIsHighlightedOnlyByName` and `anAnalysedPrefixFindsNothingInABoolean` fail without the fixes. `typing.txt` compares both with OpenSearch.

**Wrong guesses.** The first was blamed on [wrong-871](wrong-871.md)'s fix, but OpenSearch marks `_index_prefix` when it is named. The last does not depend on the `analyzer` in OpenSearch: a plain `term` is not marked either.
