# wrong-150: without the metadata nothing was copied to the bucket, and health did not say so

**Fixed** in 0.5.0, before that copy was released. **Found by** an independent tester (a model), on real processes.

**How it showed.** The metadata had no majority for 100 s under a feed. 3 s later health was green with a recoverable age of 27 s. Losing every disk then cost 109 s of acknowledged writes.

**Cause.** The services learned how far a segment was released only from the metadata. A turn that found nothing new there counted as having copied everything.

**Fix.** Each turn also asks the shard's writer, so copying goes on without the metadata. It lowers the age only if a fresh read confirms that writer, and its chain has all that the writer has released.

**Tests.** `SparePacksTest.writesThatWereTakenWithoutTheMetadataAreCopiedToo` and `theLagGrowsWhileNobodySaysHowFarTheLogHasCome`.
