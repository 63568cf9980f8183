# wrong-813: a range without bounds marked every word, and missed texts with no words

**Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** It was a range of terms, where OpenSearch takes it for `exists`. An `exists` on a keyword without doc values was such a range too.

**Fix.** It is parsed as `exists`, and neither marks anything.

**A wrong guess.** The first fix also changed `[* TO *]` in a query string, which stays a range in OpenSearch. The test showed that.

**Cost.** None.

**Test.** `DetailDifferentialTest.aRangeWithoutBoundsAsksOnlyWhetherTheFieldExists`, which failed without the fix.
