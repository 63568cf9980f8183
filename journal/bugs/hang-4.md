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
| A bucket is at its quota, and no segment has ended | A spare object, deleted on need, would give the room; the simulation above stood in for one. It was not built: nothing keeps other services and indexers from taking that room first |
| The next snapshot is larger than the tenth of a bundled store that the log leaves (a tester's find) | Nothing bounds a snapshot by the log. Lending it the reserve would add only 128 MiB, and starve checkpoints and fences. Cleanup without a snapshot would leave an indexer's unsynced files as the last copy. Not tried |
