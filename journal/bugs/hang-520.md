# hang-520: swaps of unrelated aliases got 503

**Found by** the tester of [loss-1](loss-1.md)'s fix, a model. That fix caused it.

**How it showed.** Four tenants each removed an alias by a pattern of indexes, and deleted an index in the same request. With no fault, a sixth of those swaps were refused as overtaken.

**Cause.** Such a request counted as naming neither its indexes nor its aliases, and so as being about everything.

**Fix.** Only a pattern of aliases, or one of indexes to delete, counts so.

**Test.** `SlowLinkOrdersTest.ordersThatUndoNothingAllLandSideBySide` has that request.

**Cost.** None.
