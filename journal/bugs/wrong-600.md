# wrong-600: the date that a refusal named no longer restored a deleted index

**Found by** the tester of [wrong-540](wrong-540.md)'s fix, a model. That fix caused it.

**Cause.** The refusal named only the deletion's date, at which the index is gone. One date cannot stand for both an index and its successor.

**Fix.** It names the last write's date, and the deletion's too, and says which index lies on each side of that. wrong-540's test now takes the second.

**Test.** `RestoreAfterWrongDateTest.theFirstDateThatARefusalNamesGivesTheIndexThatWasDeleted`.

**Cost.** None.
