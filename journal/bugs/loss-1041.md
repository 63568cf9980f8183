# loss-1041: a declaration's wait missed what its plan came to need

**Fixed.** **Found by** a model, by reading, and shown in simulation.

**How it showed.** A change of settings through an alias waited for one index's writes. A swap came meanwhile, and the change overtook an acknowledged write to the other. A change of a mapping had the same gap.
And a declaration that itself took the cluster past half of its fields, as a wildcard can up to the limit, waited for no other index.

**Cause.** What to wait for was decided once, from the state before the plan.

**Fix.** Each plan waits for the indexes that it has not waited for yet, and for all writes if fields are scarce after it. One new index weighs far less than half of the limit, so a creation is unchanged.

**Cost.** Such a second wait counts toward the plan's deadline.

**Tests.** `EarlierWritesTest.itWaitsForTheIndexThatASwapBringsMeanwhile` and `CapacityTest.soDoesOneThatItselfMakesFieldsScarce` fail without the fix.

**Tried again** by a tester, a model, on real processes. With the indexer paused, an alias was swapped, widened or lost its index while a mapping or settings waited. None of five overtook the write. Scarce fields were only read.
