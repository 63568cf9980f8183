# Bugs in search

| Bug | Found by |
|---|---|
| An indexer with none of a fuzzy word's spellings left its documents out of the field's size, so the scores were about 10% too low | The comparison with OpenSearch |
| `search_after` refused the sort value that a document without a date had been given, so paging stopped there | The comparison with OpenSearch |
| With `track_scores` and a sort by field, `max_score` was null | The comparison with OpenSearch |
| `terms` with one boolean had a constant score | The comparison with OpenSearch |
| A range with no documents had no terms within it, even with `"min_doc_count": 0` | The comparison with OpenSearch |
| In `cross_fields`, a field alone with its analyser lost its boost when the text had only stop words | The comparison with OpenSearch, past its usual 1,500 searches |
| Deletions from one index changed the scores of another index in the same segments, by up to 20%: a frequent term's count was scaled by the live share of the whole segment. `ScoringTest.deletionsFromAnotherIndexInTheSameSegmentChangeNoScore` | The independent check, against BM25 over the live documents |
| A small index inside a large segment scored up to 10% off after deletions: its size was estimated from a sample of the whole segment, which held few of its documents. `ScoringTest.aSmallIndexInALargeSegmentIsCountedExactly` | The same |

## Half of a surrogate pair as a name

The simulator's seed 136 gave `inner_hits` such a name. The answer used it as a member's name, which Jackson's parser refuses. That name, and a range's `key`, now get 400. `MemberNameTest` has the rule, and the seed is unchanged.
