# wrong-502: a resend's term changed if the alias came after a deletion

**Found by** the tester of [wrong-280](wrong-280.md)'s fix, a model.

**Cause.** A `TermChange` was stored only for names that were indexes at that moment.

**Fix.** It is stored for a name that has been one, too.

**Test.** `KeyedResendTest.anAliasThatComesAfterTheIndexWasDeletedChangesNoTerm`.

**Cost.** As for wrong-280.
