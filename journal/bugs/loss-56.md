# loss-56: a recovery from the bucket alone does not notice that the cluster had left that bucket

**Fixed** in 0.5.0. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it shows.** A cluster moves to another bucket and takes a write there. Every disk is lost, and `recover` is given the old bucket, as a saved `node.yaml` would name it.
It demands `--accept-loss` and leaves a gap, but lists only the brokers' writes. All that came after the move is missing too, although the new bucket still has it.

**Cause.** `move-bucket` leaves no mark in the old bucket. Only the nodes' disks know that the archive went further.

**Fix.** Before its last commit, a move marks the old bucket as left and the new one as arrived at (`MoveMarks`). `recover` names a bucket that was left, and demands `--accept-loss`. If the operator goes on there, it marks an arrival.

**Not taken.** One mark that a cancelled move deletes: of two moves at once, the loser could delete the winner's mark, or leave its own in the live bucket. So each mark has the move's version in its key, and the last decides.
A refusal with no way past it would strand a cluster whose new bucket is gone too.

**Tests.** `BucketMoveTest.aRecoveryFromTheOldBucketAloneSaysThatItIsOld` was expected to fail before. `aBucketThatTheClusterCameBackToDoesNotPassForLeft` and `aMoveThatFailsAfterItsMarksCanBeCancelledOrRepeated` guard the other side.
