# security-2003: deleted documents stayed in the packs of the last object-log service

**Found by** a tester, a model.

**How it showed.** A cluster on brokers removed its only service. The bucket's copy of the brokers' log kept a deleted document for good, with green health.

**Cause.** Only services deleted the log's objects. A service that was removed while it was dead left its shared objects too.

**Fix.** Once all services have left, the first indexer that is up runs `OrphanSweeper`. It deletes spare packs, packs, windows and shared objects whose segments are dead, and health is yellow while that fails.

In a cluster without indexers, and for an added backend, the first coordinator that is up runs it (`OrphanedBackends`). It opens the bucket only then, and sweeps only a folder that shows the backend's label.
On real processes, a plain log's spare packs were gone 66 s after the removal, with a retention of 45 s.

**Rejected.** Letting the last service empty the bucket as it leaves: a late delete could take a pack that a new service had just proved, and a dead service deletes nothing. Keeping it until its packs die: `remove` would take a retention.

**Cost.** Three listings a minute from one node, while there is no service. A coordinator also reads the label each minute, and loads the S3 client on its loop, once.

**Left.** A backend with a bucket of its own. Only its services' configuration has that bucket's address and keys, so once they are gone no node can delete there. The same holds where coordinators cannot reach the cluster's bucket.
Health stays green in both cases. A missing label or a silent store looks the same once the operator has rightly given the bucket up, and the warning could never end.

**Tests.** In `DeletedWordTest`, `itLeavesTheSparePacksOfTheLastService` and `itLeavesTheSharedObjectsOfTheLastServiceThoughThatDied`.
Also `itLeavesTheSparePacksOfTheLastServiceInAClusterWithoutIndexers` and `itLeavesAnAddedBackendWhoseLastServiceDiedIfItsFolderHasTheLabel`.
`itLeavesTheOwnBucketOfAnAddedBackendWhoseLastServiceDied` shows what is left, and is expected to fail.
