# wrong-811: a noop in a bulk lacked forced_refresh

**Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** No noop had it. OpenSearch gives it to every item of a shard that the bulk wrote to.

**Fix.** A noop has it if the bulk wrote to its index, as with one shard there.

**Cost.** None.

**Test.** `DetailDifferentialTest.aNoopSharesTheForcedRefreshOfItsIndex`, which failed without the fix.
