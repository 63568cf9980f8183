# crash-21: one title stopped every indexer for good

**Found by** a tester (a model), by reading the code, and then on real processes.

**How it showed.** An analyser had `asciifolding` with `preserve_original`, then `word_delimiter`, then `shingle`. The title `crème-brûlée set` got a 201. Both indexers stopped, and did so again when restarted.

**Cause.** The parts of a word's second form lie before the last part of its first. Lucene's filter of shingles throws when a shingle would end before it starts. About one in 160 generated chains, rich in such filters, did so.

**Fix.** Before that filter, no word may end before an earlier one starts. The index stores no offsets, so no match changes.

**Test.** `RecipesTest.shinglesAreMadeOfWordsWhoseOffsetsGoBack`.
