# hang-50: a service that slept through `move-bucket` stopped its shard for good

**Found by** a tester (a model), by reading, and then on real processes. No release had it.

**How it showed.** A writer and its service were paused during a move, and woke while the metadata was silent. A write was rightly refused, and the writer was stopped before it had ended the segment.
After the restart the shard waited: `was stored up to 7, but the object store lacks the object with offset 6`.

**Cause.** A service tells the metadata members of an upload while it checks its fence. That upload lay in the old bucket, so the sealer took it for lost.

**Fix.** The move stores in `copied/INCARNATION` how far each open segment reached after the fence. A sealer that finds less than the witnesses say goes by that instead.

**Test.** `BucketMoveTest.aShardDoesNotWaitForWhatASleeperHasPutInTheOldBucket`.
