# wrong-1003: two long codes merged in a facet that claimed to be exact

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** A dynamic field had two codes of 19 digits, and then got one fraction. `terms` put both codes in one bucket, with an error bound of 0.
Sorts, `cardinality`, `collapse` and ranges took them for equal too, and `fields` showed them rounded.

**Cause.** [Such a field](../dynamic-numbers.md) is read as one column of doubles.

**Fix.** `FieldReader` refuses a whole number beyond 2^53 that it would have to give as a double, and names the field. That also holds for a `long` that is searched beside another index's fractions, or given a fraction as `missing`.
Sums, extremes and scores still take the nearest double, as they do from any `long`. `fields` shows the code itself. The wider query by which a `collapse` found its merged groups is gone.

**Cost.** One comparison for each whole number of such a field. Only a search that reads such a code is refused, so a sort that can pass over its block is sometimes answered, and rightly. Keys of 128 bits would answer all, and change every collector.

**Tests.** `NumbersTest.longCodesBesideAFractionAreNeverTakenForEachOther` and `theyAreStillSummedAndShown` fail without the fix.
A tester, a model, ran the first report's case on real processes, and it passed.
