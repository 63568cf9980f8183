# loss-55: a rebuild takes an old segment that the brokers have lost for one that was cleaned up

**Open.** It takes more faults than are survived. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it shows.** A consumer holds a log of three segments past the retention: on objects, on two brokers, and on objects. The metadata is lost, and both brokers return with earlier disks.
After `recover` the log starts after the hole, so the sound first segment is given up too.

**Cause.** Brokers free a trimmed segment without waiting for the archive, and consumers' commits do not wait either. So the recovered position of a consumer cannot prove that cleanup did not make the hole.

**A fix** that stops the shard at any hole ahead of a consumer would also stop it after sound recoveries. Brokers would have to free only what the archive has as trimmed, and would then fill up during an outage of the bucket.

**Test.** `ClusterRecoveryTest.anOldSegmentThatTwoRewoundBrokersLackDoesNotPassForCleanedUp`.
