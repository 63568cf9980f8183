# loss-1030: a service that had just started hid unlisted packs from a recovery

**Fixed** in 0.7.0. **Found by** a model, when an unrelated change moved a simulated test's draws.

**How it showed.** After `recover`, the bucket's copy of a segment was not listed yet, and the service restarted. The shard opened with a gap in place of five writes that the bucket had.

**Cause.** `SpareSurvey` read the metadata as soon as it was asked. A new run had none yet, so it knew of no rebuild and of no run under which packs are named, and went by the listing alone.

**Fix.** It first brings its metadata up to date, as `BucketSurvey` does. **Cost:** one round trip for each survey.

**A wrong guess.** I first blamed the bucket's new marks, which did have a flaw under late listings ([loss-858](loss-858.md)).

**Test.** `SparePacksTest.unlistedPacksOfASegmentThatTheMetadataLostComeBackAfterRestarts`, which now also asks a run that has yet to hear from the metadata.

**Tried again.** A tester, a model, ran one `recover` on real processes, which lost nothing, but not with late listings.

**Tried again** by a tester, a model, on real processes. A mock bucket listed no new pack, every disk was lost, and the service restarted three times after `recover`, once with the metadata paused. The shard waited for the listing, and then had every write.
