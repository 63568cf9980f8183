# hang-712: a new field in an outage tied a cheap index to another's backlog

**Fixed** in 0.8.0. It was a part of [hang-304](hang-304.md). **Found by** a tester, a model, on real processes.

**How it showed.** A write with a new field was logged behind another index's costly backlog, while the indexer could not reach the metadata. It was applied only after that backlog, long after the outage.

**Cause.** The write was skipped for the metadata, and a skipped write was tried again only in its turn.

**Fix.** A write that is skipped in an outage is *deferred*. The next pass begins at the first such write, and not at the frontier, and applies them in order. There is no new kind of round.
`Overtaking` already kept where an index's first skipped write lies. That position now moves as they are applied, so one rule still tells which writes are left for their turn. A deferred write that needs its turn, or whose index has become costly, ends this for its index.

**Cost.** The log between that write and the frontier is read once more.

**Tests.** `CostlyTenantTest.soIsOneWhoseNewFieldHadToWaitForTheMetadata`. `OvertakingTest.soHasOneThatIsTriedAgainBehindACostlyBacklog` compares random writes through three outages with a twin that had none. It found [hang-2610](hang-2610.md).
