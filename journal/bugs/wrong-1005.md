# wrong-1005: deleted data stayed on disks with no bound

**Fixed, but for the ids of an idle shard's last deletions.** **Found by** a reviewer of the manual, a model.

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

**Left.** A deletion's note has the id and the version, and only a later write of its shard sweeps it. Verdicts depend on it, so a replica may not sweep by its own clock.
Nor may it go by the shard's [idle time](../idle-time.md): an heir can miss a late record of that, and then logs writes that still need the note. It would take a record in the log, or a hash in place of the id, which restores need. Neither was built.

**Tests.** `ErasureTest`, `SegmentErasureTest`, `HousekeepingTest.aFewDeadBlocksAmongManyLivingOnesLeaveTheDisk` and `EffectsTest.rejectionsThatTheLogHasLeftBehindLeaveTheirPage`. `ErasureTest.theIdOfTheLastDeletionLeavesAnIdleShard` is expected to fail.

**Tried since** by a tester, a model, once on real processes, with an index of 0.6.0, a retention of 2 minutes and a load that ended after 3 minutes. Five restores, and indexers that started with empty disks, gave the right documents, counts and sums. Words that were deleted before and after the upgrade were in no data folder 269 s after the last deletion.
