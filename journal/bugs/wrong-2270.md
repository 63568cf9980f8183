# wrong-2270: a recovery that has lost log may repeat a drop that survived

**Fixed** from level 6, but for a bucket that has lost objects. **Found by** a model, while it fixed [wrong-2140](wrong-2140.md).

**How it shows.** An index is deleted and made again, and a consumer begins after that. Within the retention, `recover --accept-loss` goes on without the brokers' disks. The drop is logged again although the first survived, and the consumer wipes its copy of the live index.
If the bucket or the mirror has lost objects, that holds for a deletion of any age. So it does after any gap for one that was unfinished in the recovered state. Indexes stay right.

**Cause.** The metadata has a position below each drop, but none above it, and a recovery does not know yet where its gaps will begin.

**Fix.** Each shard's writer decides, once it has rebuilt the shard (`DueDrops`).

| The deletion | The drop is not repeated if |
|---|---|
| Is unfinished or on record, which now has its producer | The shard's table has that producer's entry, at a position in no gap. The repeat goes under the first producer, so this is the usual check for a resend |
| Is off the record | No gap begins below the `DropBounds`: the tails as of the last sweep of deletions, one value for all |

A position for each name and shard was not built: it would take some 50 MB at the limits.

**Cost.** One value of 8 bytes a shard. After a recovery, such a drop waits until its shard's first segment is linked.

**Left.** If the bucket or the mirror has lost objects, a shard's log may start after a drop that no snapshot has. Cleanup leaves the same chain, and without the second drop a replica would keep the deleted index, so it is repeated.
It is repeated too if the shard has forgotten a recorded deletion's producer, after a day, or if a gap begins before the last sweep.

**Tests.** `ClusterRecoveryTest.aRecentDropThatHasOutlivedTheBrokersIsNotRepeated` and `norIsOneWhoseDeletionIsOffTheRecord`. `norIsAnyIfTheBucketHasLostOtherObjects` is expected to fail.
