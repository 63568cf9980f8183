# wrong-503: an export's dry run passed rows that its load rejected

**Found by** the tester of [loss-431](loss-431.md)'s fix, a model.

**Cause.** The index lacked a field. A real load makes it from the first value, but `DryRun` never added to its mapping.

**Fix.** It adds each row's new fields. Where values of two types race in a real load, the two can still name different rows.

**Test.** `LoadByMappingTest.theDryRunOfAnExportMakesTheFieldsThatItsIndexLacks`.

**Cost.** None.
