# hang-1670: an uploader spun while its reserve was in use

**Fixed. Found by** `FullOfOpenSegmentsTest`, which did not end at be6eeade, after other changes had moved its events. Not tried on real processes.

**How it showed.** The simulated clock stood still. A real service would have kept its loop busy for as long as one PUT takes.

**Cause.** In a full bucket, batches for the reserve go first, and ordinary ones wait. A flush that found only such a waiting batch sent nothing, so it set no later time for the next, and then armed that at once because a batch was filling.

**Fix.** That flush leaves the next look to the timer that it sets anyway.

**Test.** `aShorterRetentionFreesAFullBackendUnderWritesThatWait`, which hangs at that commit without the fix. It meets this only by its seed.
