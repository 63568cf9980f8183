# wrong-37: a number missed its keyword, and rare dates were refused

**Fixed.** **Found by** a tester who compared answers with OpenSearch's, a model. None needs a fault.

| Input | Cause | Now |
|---|---|---|
| A query for the number `42.50` missed the keyword `42.5` | `Json.scalar` spelled a decimal as a `BigDecimal` does, for every use | OpenSearch has two spellings. `term`, `terms`, the matches, `fuzzy`, `range`, `missing` and `search_after` use the double's. `prefix`, `ids` and names keep what was written. Fields of numbers still get every digit |
| `-0001-11-30`, `+10000-01-01`, `+00:19:32`, `UTC` and a lone `T` were refused | `IsoDate` knew only the common forms | They are dates under the log's rules 4. A record of earlier rules is rejected, or makes its field text, as it did |
| A refresh, search or count of a pattern that matched no index reported every shard | The count was the cluster's | It is 0 |

The kind was mapped by sending OpenSearch 3.5 some 90 dates, and 14 numbers in each of 12 queries.

**Left as differences,** and listed in the manual. OpenSearch reads `-86400000` as a year. Stored documents have it as the day before 1970, and are indexed again without their
rules, so it cannot change. The names of zones depend on each JVM's tables, so replicas could disagree.

**Tests.** `RequestsTest.aNumberStandsForTheTextThatOpenSearchMakesOfIt` and `EffectsTest.signedYearsAndZonesWithSecondsAreDatesOnlyInWhatThisReleaseLogs` were seen to fail without the fix.
`spellings.txt` and `aPatternThatMatchesNoIndexReportsNoShards` compare with OpenSearch.

A later tester found that `_update` keeps `42.50` where OpenSearch respells it, which is now listed too. And `date_histogram` put the year 99,999,999 in 73,071,226, its bound against overflow.
That bound is now 11,000 years short of the last date there is (`DateRoundingTest`).
A query that indexers parse again reached them with `1e2` as `1E+2` (`NumbersTest`). The whole number `-0` is a listed difference.
