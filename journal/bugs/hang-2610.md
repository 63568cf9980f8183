# hang-2610: a patch that does not fit ties an index's new fields to another's backlog

**Open,** as a part of [hang-304](hang-304.md). **Found by** a model, with the random test of [hang-712](hang-712.md), in the simulator.

**How it shows.** Behind a costly backlog, another index gets a patch that does not fit its mapping, and then a write with a new field. The patch is rejected at once. The write waits for the whole backlog.

**Cause.** Only its document can show which fields such a patch makes, so it claims all of them until it is applied. Claims count as applied by the shard's position, which stays at the first skipped write.

**Not tried.** Claims that go by each index's own position. One ledger serves the questions about all indexes, and drops a shard's claims by one position.

**Test.** `CostlyTenantTest.soIsOneWhoseNewFieldFollowsAPatchThatDoesNotFit` is expected to fail.
