# wrong-901: cross_fields did not blend the parts of a search_as_you_type

**Found by** a tester, a model, on real processes beside OpenSearch 3.5.

**How it showed.** `oak desk` over `*` missed `desktop`, which OpenSearch finds through `s._index_prefix`, and scored other hits differently.

**Cause.** Fields were grouped by their analyser's name and by their analysis, which has the shingles in it. So each part stood alone. OpenSearch goes by the name only, and one field cuts the text for its whole group.

**Fix.** `MultiMatchParser` groups by name. The field with the shortest shingles cuts the text.

**What stays different.** In OpenSearch, the field that cuts depends on the fields' names, as a hash map's order does, and not on their order in the request.
Its `_validate/query` gave this for `a b c` over `F`, `F._2gram` and `F._3gram`, listed in either direction:

| F | Sought in all three |
|---|---|
| `s`, `se`, `body` | `a`, `b`, `c` |
| `t` | `a b`, `b c` |
| `title`, `name` | `a b c` |

Here it is always the first row. The reference lists the difference.

**Cost.** In such a search, words that stand together no longer score higher, and a start of a word matches if `_index_prefix` is among the fields.

**Test.** `PairedFeaturesTest.crossFieldsBlendsAllPartsOfASearchAsYouType` fails without the fix. `typing.txt` compares hits and scores with OpenSearch.

**A wrong guess.** The find took `_index_prefix` for the trigger. OpenSearch blends the other parts too.
