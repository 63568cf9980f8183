# hang-712: a new field in an outage ties a cheap index to another's backlog

**Open,** as a part of [hang-304](hang-304.md). **Found by** a tester, a model, on real processes.

**Cause,** by reading. The write is skipped for the metadata, and a skipped write is tried again only in its turn.

**Not tried.** A second pass from that write, once the metadata answers. It is not small: `Overtaking` keeps one position from which a document's writes are skipped, and that also tells which writes are still to be applied in their turn. A mistake there doubles a write or drops one.

**Test.** `CostlyTenantTest.soIsOneWhoseNewFieldHadToWaitForTheMetadata` is expected to fail. The same steps pass with no outage.
