# wrong-17: writes to one index changed the scores of another

**Fixed.**

**Found by** the tester of clients, a model. An index that was never updated gave seven scores for one search, and paging by score missed 250 of 300 hits.

**Cause.** Indexes share segments, and statistics were estimated in a segment with dead documents. A merge's result is mostly dead while it is installed. Lengths over 40 words came from rounded norms.

**Fix.** `LiveCounts` is exact. `FieldSize` keeps its last count, and reads only the documents that have died or come alive since. A text whose norm is rounded has the rest of its length in a column.

**Elsewhere.** Changed keywords were sampled too, which gave wrong-13's fuzzy scores. Replicas now score alike, so `FollowingTest` compares their scores exactly again.

**Wrong guess.** Taking all exact lengths from the postings. That is seconds for a large segment, at its first search.

**Tests.** `ScoringTest.deadDocumentsAndChangesOfALargeSegmentAreCountedExactly`. `GeneratedSearchTest` checks the statistics at every size.

**Cost.** A scored term of a keyword or a boolean reads every changed document of its field. A field with long texts is one more Lucene field. Not measured.

**Long texts that 0.3.0 indexed** have no such column. Scaling their share moved scores with each merge, as a tester found, and counting them by their norms made the average up to a ninth short.
A segment whose lengths do not add up to Lucene's total now has them counted from its postings, once, and cached. One with no dead documents needs only the total. `FieldSizeTest` shows it.
That count may take seconds at the first scored search of a large old segment, and again if the cache drops it. Not measured.
