# loss-457: a first snapshot was published in the bucket that the cluster had left

**Fixed** in 0.6.0. **Found by** a model, by reading. Not tried on real processes.

**How it showed, and why.** `move-bucket` stopped late uploads by giving each pointer a new version. A partition with no snapshot yet has no pointer, so its late commit went through, and cleanup could trust a snapshot that the new bucket lacked.

**Fix.** A move rewrites one key, and every upload expects the version that this had when it began.

**Cost.** None.

**Test.** `BucketMoveTest.anUploadToTheOldBucketIsNotPublishedAfterTheMove`.
