# loss-55: a rebuild takes an old segment that the brokers have lost for one that was cleaned up

**Fixed** in 0.5.0. It takes more faults than are survived. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it shows.** A consumer holds a log of three segments past the retention: on objects, on two brokers, and on objects. The metadata is lost, and both brokers return with earlier disks.
After `recover` the log starts after the hole, so the sound first segment is given up too.

**Cause.** Brokers free a trimmed segment without waiting for the archive, and consumers' commits do not wait either. So the recovered position of a consumer cannot prove that cleanup did not make the hole.

**Fix.** The rebuild need not know who made the hole. It keeps every write before it, and the hole becomes a gap, where a reader gets 410 as it does below the head. If those writes were only remains, cleanup takes them again.
Replicas cross a gap silently, so the snapshots must have passed it. They have after any cleanup, since indexers release log only once their snapshot is archived. Otherwise the shard waits.

**Not taken.** Stopping the shard at any hole ahead of a consumer would also stop it after sound recoveries. Brokers that free only what the archive has as trimmed would fill up during an outage of the bucket.

**Tests.** `OldBrokerDisksTest.anOldSegmentThatTwoRewoundBrokersLackDoesNotPassForCleanedUp` was expected to fail before. `ChainRebuildTest.anExpiredHoleCostsNoWriteBeforeItAndWaitsForASnapshot` has the wait.
