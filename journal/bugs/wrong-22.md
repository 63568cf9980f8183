# wrong-22: a fuzzy search missed words that arrived between its rounds

**Found by** the tester of wrong-1's fix, a model. On two indexers, a fuzzy search lost documents, or returned ones that it excluded, while a bulk brought a new word.

**Cause.** A fuzzy word matched only the spellings that the survey had found in an earlier view.

**Fix.** `Scoring` adds the spellings of the view that is searched, and counts what the survey did not. Nothing else in a survey decides what matches.

**Tests.** `GrowingMappingTest.aFuzzyWordFindsASpellingThatCameAfterTheSurvey` and `aNegatedFuzzyWordExcludesASpellingThatCameAfterTheSurvey`.

**Cost.** Spellings are looked up in both rounds. Not measured.

**The rest, fixed later.** With more spellings than `max_expansions`, one that had just gone held a place, so a search could find nothing although every state of the index had hits. One that had just come took a place only on its own indexer. A phrase prefix had both faults.

No indexer can tell that a spelling has gone from the others. So each reports an `Expansion` with its hits, and `Rounds` asks again those whose spellings gain or lose a place. The synonyms of a phrase prefix now share one list, so that their common limit is checked too.

**Not taken.** Planning the whole search again. It would never end while one replica answers the survey and another the search.

**Tests.** `aSpellingThatWentAfterTheSurveyGivesUpItsPlaceOnEveryIndexer` and `aSpellingThatCameAfterTheSurveyTakesItsPlaceOnEveryIndexer`.

**Its cost.** The spellings are sent once more. Such a search takes another round if the places change, up to eight ([hang-900](hang-900.md)). Not measured. Scores still go by the survey's counts.
