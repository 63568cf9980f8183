# loss-890: a declaration overtook a `set` with a dotted null

**Fixed.** **Found by** the tester of [loss-800](loss-800.md)'s fix, a model, on real processes.

**How it showed.** With the indexers behind, `set {"v.x": null, "a": 2}` was acknowledged. Then `v` was declared a number, or the index strict, and the write was rejected.

**Cause.** In a document, that null makes no field. In a `set` the name is a path, so it makes the object `v`.

**Fix.** `PossibleFields` also walks what the patch makes of an empty document.

**Tests.** `EarlierWritesTest.itWaitsForAnObjectThatADottedNullMakes` and `itWaitsForOneInANestedObject` fail without the fix.

**Cost.** The scan of the log, which runs only while indexers are behind, walks each `set` once more.
