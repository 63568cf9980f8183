# hang-4: a backend that is full of open segments never recovered

**Open in part;** the end says which.

**Found by** the testers of the log, of the object log and of the record of requests (models).

**How it showed.** A load filled the brokers or the bundled store before a segment had ended. No retention freed them.

**Cause.** No trim passes a shard's newest checkpoint. A new one needs a roll, which a full backend refuses.

**Fix.** A shard that is due to roll, on a full backend and with nowhere else to go, stores a segment of nothing but its checkpoint in the space that the backend keeps back (`Backend.storeInReserve`). Only then does it cut to it
(`ReserveCuts`), so a backend that is dead and not full changes nothing. Writes that wait stay in the writer. A takeover no longer waits for a home when the brokers are only full. Fences and labels may use the reserve too, since a restarted service needs both first.

A tester's reading found that a shard which had fallen back from full brokers to a dead bucket tried only the bucket's reserve. It now tries that of its newest checkpoint's backend too (`aShorterRetentionFreesFullBrokersAfterAFallbackToADeadBucket`).

**Options not taken.** Trimming without a checkpoint needs no space, but a writer that died just then would lose its producers. Refusing writes earlier, in the writer, does not help a disk that something else has filled.

**Wrong guess.** Writers first knew a full broker by a label on its refusal. The simulator passes labels, and the real network does not, so only the case on real processes failed.

**Test.** `FullOfOpenSegmentsTest`, on both backends, with writes waiting, and with writers and servers restarting meanwhile. Every case was seen to fail without the fix. `FullStoreTest` has the store's part.

**Cost.** Two more segments in each shard's chain. A PUT for the reserve carries one item of user metadata.

**Packs.** A tester read that a full store never drains the upload queue, behind which compaction waits. One lagging shard then pinned all shards' objects. Compaction now goes on once the store has refused uploads for 3 s
(`CleanupTest.aLaggardPinsOnlyItsOwnDataInAStoreThatIsTooFullForTheUploadsThatWait`, seen to fail first).

**Quotas.** Ceph and MinIO refuse with 403 and 400, which did not count as full, so no shard cut to a checkpoint. In simulation 20 KB of room then freed none of 64 shards, and with those errors taken for a full store it freed all
(`S3ErrorsTest`, whose cases all fail without those codes, and `aBucketWithAQuotaNeedsOnlyALittleRoom`). No real store with a quota was tried.

**A disk that another program has filled** (0.6.0). A broker keeps an empty data file of 8 MiB (`ReserveFile`). If a checkpoint finds no room, a second journal overwrites that file in place, and keeps it open while the disk is full.
Such a checkpoint is confirmed even if its receipt finds no room, since a takeover insists on a checkpoint that the chain records.
`aShorterRetentionFreesDisksThatAnotherProgramHasFilled` fails without it, and `writesGoOnInTheRoomThatCleanupFrees…` adds restarts. It costs 8 MiB on each broker.

The first version kept the file on every broker with a block, and broke six tests of which files a nearly empty broker keeps. It is now kept only beside over 512 MiB of log, twice the free space that writes need.
So a smaller broker still waits for the operator, as does one on a file system that copies on write, or one that restarts between two of the cuts. It was tried only in the simulator.

## What is left

Cleanup needs a little room that is not there. Each case has a test in `FullOfOpenSegmentsTest` that is expected to fail, and ends once the operator makes room.

| Case | Why it is not fixed |
|---|---|
| A bucket is over its quota, and no segment has ended | The bucket takes no new checkpoint, and a recovery needs one there. A spare object, deleted on need, helps only if the excess is smaller than it. Excluded brokers must take no segment |
| The next snapshot is larger than the tenth of a bundled store that the log leaves (a tester's find) | Nothing bounds a snapshot by the log. Cleanup without a snapshot would leave an indexer's unsynced files as the last copy |

Two attempts were built and run in the simulator. Neither was kept.

**Checkpoints in the metadata.** Once the bucket refused even the archive, `RecoverableBucket` kept a put for the reserve as a value in the metadata, and read it from there. The quota's test passed, and the bucket shrank from 221 to 14 KB.
But that metadata cannot be archived, so the bucket then held no shard's end or producers. After a loss of the metadata's disks, `recover` demanded `--accept-loss`, and **a resend was logged twice**.
Without the change, the same run recovered with no loss, and the resend got its first position. A sound version needs a second home for these checkpoints that `recover` reads, such as the witnesses' disks.

**Snapshots in the reserve.** An upload that was refused tried again with `putInReserve`. That frees the store if the reserve is ample, and the simulator's is boundless, so the snapshot's test can pass with no real fix.
With a reserve of another tenth of the store, nothing was freed. A real store lends 128 MiB, which checkpoints and fences need.
A sound version would turn the log into snapshots a piece at a time. That needs a replica at an earlier position and a trim within a segment, and was not built.
