# wrong-1005: deleted data stayed on disks with no bound

**Fixed;** the ids of an idle shard's last deletions go from level 5. **Found by** a reviewer of the manual, a model.

**How it showed.** Long after the retention, a search of the disks found deleted documents, overwritten values and deleted indexes.

| Where it stayed | Fix |
|---|---|
| A segment under a third dead, and its files of changed rows | It is merged alone once it is a [period](../erasure.md) old |
| Dictionaries, which hold pieces of texts and passed from segment to segment | They age too, and that merge trains one on living documents |
| The snapshot of a partition with no further write, and packs that other files kept alive | Large files have packs of their own, and small ones are sent again once a period |
| Old snapshots, if their uploader had left or a late one had lost | The first copy that is up sweeps, and so does the loser |
| A broker's file under a quarter dead, and a reused one under a trickle of writes | It is rewritten or closed after a period |
| Rejections, which went only by pages of 8,192 positions | They go with the log |
| Stored outcomes, which only a later write swept | They also go after 10 to 20 minutes of an indexer's own time |

**The last to go** was a deletion's note, with the id and the version, which only a later write of its shard swept. Verdicts depend on it, so a replica may not sweep by its own clock.
We had argued that it could not go by the shard's [idle time](../idle-time.md) either, and that it would take a record in the log, or a hash in place of the id. But each way for a later write to precede that time can be closed:

| An heir could have started from an earlier time | Now |
|---|---|
| It missed a deposed writer's late record, or an older record overwrote a newer | `RecordIdle` takes only the present owner's, and none that is overtaken |
| It left a gap, so the record named another position | The batch's timestamp decides |
| The metadata was recovered without the record | A replica waits until the archive has it |

The last record names the running time at which no deletion is remembered, and a replica that stands at just that position sweeps by it. Writes sweep only once a minute, so a shard whose writes end up to a minute after the expiry gets that record too.
It costs at most one more commit for each idle spell in that minute, and one sweep.

**Tests.** `ErasureTest`, `SegmentErasureTest`, `HousekeepingTest.aFewDeadBlocksAmongManyLivingOnesLeaveTheDisk` and `EffectsTest.rejectionsThatTheLogHasLeftBehindLeaveTheirPage`. `ErasureTest.theIdOfTheLastDeletionLeavesAnIdleShard` failed before; its rig has no writer, so it now commits the idle time itself. The `itsNote` cases of `DeletionAgeTest` have real writers. The gap has no test.

**Tried since** by a tester, a model, once on real processes, with an index of 0.6.0, a retention of 2 minutes and a load that ended after 3 minutes. Five restores, and indexers that started with empty disks, gave the right documents, counts and sums. Words that were deleted before and after the upgrade were in no data folder 269 s after the last deletion.
