# wrong-2301: `load` made an object of the column `No. of items`

**Fixed.** No release had it. **Found by** a tester, a model, by trying the change for [wrong-2002](wrong-2002.md) on real processes.

**How it showed.** The source was `{"No": {" of items": 4}}`. An `_update` of `No. of items` left the old value beside the new one, and searches found both.

**Cause.** `CsvObjects` split a name at every period, also at that of an abbreviation.

**Fix.** From a period that has a space beside it on, the name stays one key, as in 0.7.0. The field's path is the same either way.

**Cost.** None. **Test.** `DocumentFileTest.aPeriodBesideASpaceMakesNoObject`.
