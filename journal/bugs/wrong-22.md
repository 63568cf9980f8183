# wrong-22: a fuzzy search missed words that arrived between its rounds

**Found by** the tester of wrong-1's fix, a model. On two indexers, a fuzzy search lost documents, or returned ones that it excluded, while a bulk brought a new word.

**Cause.** A fuzzy word matched only the spellings that the survey had found in an earlier view.

**Fix.** `Scoring` adds the spellings of the view that is searched, and counts what the survey did not. Nothing else in a survey decides what matches.

**Tests.** `GrowingMappingTest.aFuzzyWordFindsASpellingThatCameAfterTheSurvey` and `aNegatedFuzzyWordExcludesASpellingThatCameAfterTheSurvey`.

**Cost.** Spellings are looked up in both rounds. Not measured.

**Left.** If there are more spellings than `max_expansions`, one that has just gone can hold a place for that search.
