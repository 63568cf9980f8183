# wrong-2004: a swap split a large `_bulk` between two indexes

**Fixed. Found by** a tester, a model, in a record of real processes.

**How it showed.** A keyless bulk of 38 MiB overlapped a plain swap. Its first 16 MiB went to the old index, and the rest to the new.

**Cause.** Such a bulk is logged in parts, and each part resolved its names anew.

**Fix.** Each part is sent by the version of the aliases that the part before was, so all its names keep their indexes together. `Delivery` lets it stay by the rule for the rest of any request: unless that index is deleted or reindexed.

**Cost.** None. **Test.** `AliasWritesTest.theLaterPartsOfABulkStayWithItsFirstWhileThatIndexExists`.
