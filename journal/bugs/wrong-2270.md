# wrong-2270: a recovery that has lost log may repeat a drop that survived

**Open. Found by** a model, while it fixed [wrong-2140](wrong-2140.md).

**How it shows.** An index is deleted and made again, and a consumer begins after that. Within the retention, `recover --accept-loss` goes on without the brokers' disks. The drop is logged again although the first survived, and the consumer wipes its copy of the live index.
If the bucket or the mirror has lost objects, that holds for a deletion of any age. So it does after any gap for one that was unfinished in the recovered state. Indexes stay right.

**Cause.** The metadata has a position below each drop, but none above it, and a recovery does not know yet where its gaps will begin.

**A fix** would store each shard's tail when a deletion finishes, and let the writer compare that with the gap once it has rebuilt the shard.

**Test.** `ClusterRecoveryTest.aRecentDropThatHasOutlivedTheBrokersIsNotRepeated`, which is expected to fail.
