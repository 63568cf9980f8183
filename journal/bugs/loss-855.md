# loss-855: shards still write, and fall back, to a bucket whose lifecycle rule will delete their log

**Open,** but for fallbacks. It is what [loss-203](loss-203.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A lifecycle rule expires the cluster's objects, as health says, and a shard is on objects or falls back there. Writes are acknowledged, and lost when the rule acts.

**Cause.** Only switches and the steps that give up a copy ask whether the bucket is fit.

**Fix, for fallbacks only.** A service that knows of a rule records that in the metadata (`ExpiringBuckets`), and writers then choose its backend as little as an excluded one. Without a rule nothing is sent.

**Cost.** Under a rule, writes wait while the brokers are down.

**Dropped unbuilt.** Heeding every fault that health calls unfit: those include a store that was unreachable for 5 s, and lost older history. Having writers poll: it adds calls for a fit bucket.

**Left.** A shard that is ordered to objects, or is there already, still writes there. No refusal was built, for lack of time: it would stop every such shard at the sight of any rule, even one that is longer than the retention.
Shards also still fall back before the rule is on record, and to a bucket that is unfit for another reason.

**Test.** `BrokerRetentionTest.noShardFallsBackToABucketWithALifecycleRule` was seen to fail first. `aShardThatWasOrderedToObjectsTakesNoWriteUnderALifecycleRule` is expected to fail.
