# loss-855: shards still wrote to a bucket whose lifecycle rule would delete their log

**Fixed** in 0.7.0; for fallbacks in 0.6.0. It is what [loss-203](loss-203.md) left. **Found by** a model, by reading.

**How it showed.** A lifecycle rule expired the cluster's objects, as health said, and a shard was on objects. Writes were acknowledged, and lost when the rule acted.

**Cause.** Only switches, fallbacks and the steps that give up a copy asked whether the bucket was fit.

**Fix.** `CheckedBucket` neither puts nor confirms data, of the log or of a snapshot, under a rule or while the rules are unknown. A service that knows of a rule records that (`ExpiringBuckets`).
Writers then leave its backend, with their idle shards too, and the coordinator drains it at 50 MB a second. No order changes, so shards return once the rule is removed.

**Cost.** Under a rule, brokers hold the whole log, no snapshot lets it be trimmed, and writes wait while the brokers are down.

**Not taken.** The coordinator could order a switch and a drain. But that would replace the operator's order, and leave the backend excluded. Heeding every fault that health calls unfit would drain a store that was unreachable for 5 s.

**Limits.** A rule that acts before the drain has ended still takes what is left, as does one for which brokers have no room. Snapshots and the archive have nowhere else to go.

**Tests.** In `BrokerRetentionTest`: `noShardFallsBackToABucketWithALifecycleRule`, `aShardThatWasOrderedToObjectsTakesNoWriteUnderALifecycleRule` and `theLogIsSavedFromALifecycleRuleAndReturnsOnceThatIsRemoved`.
The second now kills the brokers, since its write would otherwise be rightly acknowledged there.

**Tried again.** A tester, a model, added an expiring rule on MinIO under load. The shard left, its history was drained, it returned 12 s after the rule's removal, and all 456 writes were in the log.
