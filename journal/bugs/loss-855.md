# loss-855: shards still write, and fall back, to a bucket whose lifecycle rule will delete their log

**Open.** It is what [loss-203](loss-203.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A lifecycle rule expires the cluster's objects, as health says, and a shard is on objects or falls back there. Writes are acknowledged, and lost when the rule acts.

**Cause.** Only switches and the steps that give up a copy ask whether the bucket is fit.

**No fix was built.** Refusing would stop every shard on objects at the sight of any rule, even one that is longer than the retention.

**Test.** `BrokerRetentionTest.noShardFallsBackToABucketWithALifecycleRule` is expected to fail.
