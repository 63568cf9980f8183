# loss-206: `recover` reports no loss, and then leaves a gap ahead of a consumer

**Fixed** in 0.6.0. It takes more faults than are survived. **Found by** a tester (a model), as a [lead](../check-of-the-fixes-of-losses.md#leads) from [loss-55](loss-55.md)'s case. Shown in the simulator, with the archive on.

**How it shows.** A consumer holds a segment past the retention. Only two brokers have it. The metadata is lost, and both return with earlier disks. `recover` names no loss, and needs no `--accept-loss`.
The shard then opens with a gap in that segment's place, so the consumer never gets its write.

**Cause.** `Assessment` cannot tell an old disk from a present one. `ChainRebuild.afterCleanup` takes any hole that is older than the retention, and behind the snapshots, for cleanup's work.
It looks at the bucket's copy of the brokers' log only if a loss was accepted.

**Fix.** Every rebuild uses that copy. If it has more of the last segment than the brokers, they have gone back, and the shard waits. A hole that is left passes for cleanup only behind every snapshot and consumer, and the log then starts after it. Otherwise the shard waits.
So only an accepted loss leaves a gap, and `GapWatch` excuses none any more.

loss-55 declined that wait, since cleanup could be ahead of a recovered consumer. Cleanup now goes by consumers' archived positions (`ArchivedConsumers`). After 20 s without the archive it goes on, or the brokers would fill up.

**Cost.** Cleanup follows a consumer about 2 s later. If the metadata is lost in a longer outage of the bucket, in which cleanup passed a consumer, the shard may need `--accept-loss` although that consumer had read everything.

**Not taken.** A debt for such a trim would make every recovery after an outage accept a loss. Brokers' `seen-version` does not expose a disk that was copied during the outage.

**Tests.** In `OldBrokerDisksTest`, `aRecoveryThatReportsNoLossLeavesNoGapAheadOfAConsumer`, `anOldSegmentThatTwoRewoundBrokersLackDoesNotPassForCleanedUp` and the two on cleanup.

**The simulator's other excuse stays, narrowed.** `recover` is right to refuse while only destroyed disks have a change that was answered on a debt. `Disasters` now requires the version that it names to be at least the archived one, and below the debt.
