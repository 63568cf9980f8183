# hang-2000: one new field behind a backlog stopped all searches for minutes

**Fixed** in 0.8.0, and in full once the cluster's format is 6. **Found by** a tester, a model, after a power loss on 71 machines.

**How it showed.** A client set a new field in every shard while some partitions still replayed. Searches of all indexes were away for 728 s. On one machine, an indexer with 48 partitions returned to a backlog in 8 to 10 s, and in 60 to 72 s if that ended with a new field.

**Cause.** Each replica that met a new field read all other shards' unapplied log, to find earlier writes that claim it. So a backlog was read once for each of 120 copies, and the partitions that were behind could hardly read it themselves. A replica that yielded also asked every other replica for its positions every 20 ms.

**Fix.** [Partitions report their own claims](../claim-reports.md). `ClaimScan` no longer reads the log: it gathers a report for each partition from `ClaimReports`, and asks again only about the write that it yields to.

**Cost.** While a partition's first reporter is silent, an indexer's first new field waits 250 ms for it. A write that has yielded for some time may wait an eighth longer, and 250 ms at most. An indexer that reaches neither a partition's replicas nor its two stand-ins, even by a detour, makes no field, and health says so. Below format 6 each indexer reads every partition, once for all its replicas.

**Tests.** `ClaimReportsTest` counts the records that are read with 6 and with 18 indexers, and the requests of replicas that yield. `ScaleTest` counts them in a whole cluster, and checks the order with indexers of two levels.
