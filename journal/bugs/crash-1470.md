# crash-1470: an empty word in a decompounder's list stopped an indexer

**Fixed.** **Found by** a model, which tried odd options of its own new filter on a running cluster. No release had it.

**How it showed.** `_analyze` with a `dictionary_decompounder` that had `""` in its `word_list`, a `min_subword_size` of 0 and `only_longest_match` got a 503, and the indexer ran out of heap.

**Cause.** Lucene's filter goes on after the longest part that it has found, so it finds an empty one at the same place for ever. The meter is paid before the filter runs, by the word's length, and saw none of it.

**Fix.** `min_subword_size` must be 1 or more.

**Test.** `CompoundsTest.anEmptyPartIsRefused`.
