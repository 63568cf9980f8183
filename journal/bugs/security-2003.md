# security-2003: deleted documents stayed in the packs of the last object-log service

**Found by** a tester, a model.

**How it showed.** A cluster on brokers removed its only service. The bucket's copy of the brokers' log kept a deleted document for good, with green health.

**Cause.** Only services deleted the log's objects. A service that was removed while it was dead left its shared objects too.

**Fix.** Once all services have left, the first indexer that is up runs `OrphanSweeper`. It deletes spare packs, packs, windows and shared objects whose segments are dead, and health is yellow while that fails.

**Rejected.** Letting the last service empty the bucket as it leaves: a late delete could take a pack that a new service had just proved, and a dead service deletes nothing. Keeping it until its packs die: `remove` would take a retention.

**Cost.** Three listings a minute from one indexer, while there is no service.

**Left.** No remaining node reaches the bucket in a cluster without indexers, or that of a further backend. There, what was not deleted before the last service left stays.

**Tests.** In `DeletedWordTest`, `itLeavesTheSparePacksOfTheLastService` and `itLeavesTheSharedObjectsOfTheLastServiceThoughThatDied`.
`itLeavesTheSparePacksOfTheLastServiceInAClusterWithoutIndexers` shows what is left, and is expected to fail.
