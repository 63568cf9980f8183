# loss-2781: an open segment on objects ends at a lost object

**Open. Found by** a tester (a model), on real processes.

**How it showed.** Every node was killed just after some writes, while the bucket refused directories and windows. The bucket then lost the object of one of those writes.
After `recover --accept-loss`, health asked for a second one. A later acknowledged write, whose object was sound, then lay in the gap at the shard's end, and its object was deleted.

**Cause.** `BucketScan.foundTail` goes past a missing object only as far as the watermark reaches. Beyond that, the segment ends at the first block that is missing, before anyone looks for [holes](../holes.md). [loss-2780](loss-2780.md) is the same for spare packs.

**Likely fix.** Where a loss is accepted, the segment ends at the last block that is found, if later objects show that the missing one had been stored. This has not been tried.

**Test.** `OpenSegmentHoleTest.aLostObjectCostsNoLaterWrite` is expected to fail.
