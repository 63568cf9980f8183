# loss-56: a recovery from the bucket alone does not notice that the cluster had left that bucket

**Open.** **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it shows.** A cluster moves to another bucket and takes a write there. Every disk is lost, and `recover` is given the old bucket, as a saved `node.yaml` would name it.
It demands `--accept-loss` and leaves a gap, but lists only the brokers' writes. All that came after the move is missing too, although the new bucket still has it.

**Cause.** `move-bucket` leaves no mark in the old bucket. Only the nodes' disks know that the archive went further.

**A fix** would have the move store such a mark, which a cancelled move and a move back must remove, and which a copy must leave out.

**Test.** `BucketMoveTest.aRecoveryFromTheOldBucketAloneSaysThatItIsOld`. `nodesExposeARecoveryFromTheOldBucket` is its control.
