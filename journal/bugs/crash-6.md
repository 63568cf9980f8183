# crash-6: legal requests stopped or froze a node

**Open in part.**

**Found by** the testers of stress and search, which are models.

**Cause.** Requests were charged their bytes, and these took far more.

| What | Fix |
|---|---|
| Many small actions, or acks | They share a quarter of the heap, by their number. The rest get 429 |
| `filter_path` | It copies tokens, and builds no tree |
| `pretty` | An answer that would pass 16 MiB goes without the layout |
| A body that is read as a tree, on any route | At most 1,250,000 tokens |
| A list of indexes | At most 4,096 names and 128 patterns, tried in one pass |
| The windows of each `LuceneClause` | They are bits, a 32nd of a list, and count toward the search's memory |

**Tests.** `LargeJsonTest`, `ActionsTest.bulksOfManySmallActionsTakeTurnsAtTheMemory`, `SearchMemoryTest.aListOfPatternsHasALimit`, and `GeneratedSearchTest.theWindowsOfManyClausesOfIdsCountAgainstTheMemory`.

**Cost.** Many large bulks at once get 429s sooner. Three new limits. Speed was not measured.

**Left.** One tree may still take 85 MB, and only those of searches and `_rejections` are added up. 
A tester froze a gateway with 200 lists of 128 long patterns in one `_msearch`. `Names.matches` is now far cheaper, but the limit is still for each list, and lists are resolved on the loop.
`SearchMemoryTest.aChangeOfAliasesHasALimitOnAllItsPatterns` is expected to fail.
