# loss-54: a recovery takes old copies of two brokers' disks for current

**Open.** It takes more faults than are survived. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it shows.** With one broker down and the bucket out, a shard falls back, and two brokers acknowledge position 1. The metadata is lost, and both brokers return with earlier disks. `recover` leaves no gap, even with `--accept-loss`, and the shard opens at position 1.

**Cause.** `recover` asks only whether a broker's disk is empty. The metadata was the witness of that write, so this is [loss-20](loss-20.md) with a window as long as the archive's lag.

**A fix** cannot tell such a copy from the disk of a broker that was down. The operator can: with those disks emptied, `recover` demands `--accept-loss` and leaves a gap.

**Test.** `ClusterRecoveryTest.aFallbackThatOnlyTwoRewoundBrokersHadKeepsItsPositions`.
