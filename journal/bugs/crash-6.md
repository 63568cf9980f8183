# crash-6: legal requests stopped or froze a node

**Found by** the testers of stress and search, which are models.

**Cause.** Requests were charged their bytes, and these took far more.

| What | Fix |
|---|---|
| Many small actions, or acks | They share a quarter of the heap, by their number. The rest get 429 |
| `filter_path` | It copies tokens, and builds no tree |
| `pretty` | An answer that would pass 16 MiB goes without the layout |
| A body that is read as a tree, on any route | At most 1,250,000 tokens |
| A list of indexes | At most 4,096 names and 128 patterns, tried in one pass |
| Many lists in one `_msearch` or `POST /_aliases`, found by a tester of the first fix | One `PatternBudget` for the request: 4,096 patterns, tried on names 2 million times. That holds for a single list too |
| One list of long patterns, which took 2.5 s on 50,000 names with busy cores | A read that needs over 4,096 tries resolves its list on a thread of its own (`NameResolver`) |
| Actions on aliases | Each read all names anew; now that is done once. At most 250,000 pairs of an index and an alias |
| The `aliases` of `PUT /INDEX`, whose tree was held while the request waited | Parsed at once, and at most 10,000 |
| The windows of each `LuceneClause` | They are bits, a 32nd of a list, and count toward the search's memory |

**Tests.** `LargeJsonTest`, `ActionsTest.bulksOfManySmallActionsTakeTurnsAtTheMemory`, `SearchMemoryTest.aListOfPatternsHasALimit` and `aChangeOfAliasesHasALimitOnAllItsPatterns`, `NameChangesTest.theListsOfOneRequestShareALimitOnPatterns` and `aChangeOfAliasesHasALimitOnItsPairs`, and `GeneratedSearchTest.theWindowsOfManyClausesOfIdsCountAgainstTheMemory`.

**Cost.** Many large bulks at once get 429s sooner. Seven new limits; with 50,000 names a list may have only 40 patterns. Speed was not measured.

**`_source` of an update was missed.** A later tester, a model, stopped a writer with four updates whose `_source` was a list of 15 MB: each became a tree that nothing counted. It is now measured first, and refused past 256 KiB (`UpdateBodyTest`).

**Left.** One tree may still take 85 MB while it is read, and only those of searches and `_rejections` are added up. A change of aliases, which needs `operate`, is still planned on the loop, and `GET /INDEX` reads every alias there. No test shows which thread resolves a list.
