# hang-29: snapshots that were never published filled the bucket

**Fixed.** **Found by** a tester (a model), on real processes.

**How it showed.** After a metadata outage of 20 s, a small bundled store held 202 MiB of snapshots that nothing named. No further one fitted, so cleanup and then writes stopped for good.

**Cause.** Each attempt sent everything since the last published snapshot under a new name, and only a published one swept up.

**Fix.** A replica whose upload is stored repeats only the commit. One whose upload fails deletes what it has put, since nothing can publish that.

**Looked at too.** Windows and packs repeat a put under one key (`VerifiedPuts`).

**Test.** `SnapshotsTest.anOutageOfTheMetadataCostsEachReplicaOneUpload` and `uploadsThatFailLeaveTheirRoomToTheNext`, seen to fail first.

**Cost.** One delete for each failed upload.

**Left.** What a killed indexer had uploaded stays until the next snapshot. The tester's second case, a snapshot that is itself too large for the room, is part of [hang-4](hang-4.md).
