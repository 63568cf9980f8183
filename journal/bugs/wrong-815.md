# wrong-815: fields and highlights listed values in another order

**Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** They kept the order of the source. OpenSearch lists the values within fewer arrays first, unless it reads a stored field.

**Fix.** The same order here.

**Cost.** A flag for each such field in the messages of a search. Nothing stored changes.

**Test.** `DetailDifferentialTest.valuesWithinFewerArraysComeFirstUnlessTheyAreStored`, which failed without the fix.
