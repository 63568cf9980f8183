# loss-53: a recovery does not ask brokers that the archive lacks

**Open.** **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it shows.** While the archive stalls, three brokers are added as a new backend, and acknowledge position 1. They are turned off, and the metadata is lost. `recover` leaves no gap, even with `--accept-loss`, and the shard opens at position 1.
By reading, the same holds for brokers that are added to a known backend, if no known broker has a block of the segment.

**Cause.** A broker's join neither waits for the archive nor leaves a debt. A rebuild learns of an unknown place only from a later segment in a known one.

**A fix** would have a new broker's first join wait for the archive or commit a debt, as an added object log's first put does. That changes how every cluster grows, and not only recovery.

**Test.** `ClusterRecoveryTest.writesOnBrokersThatTheArchiveNeverHeardOfKeepTheirPositions`.
