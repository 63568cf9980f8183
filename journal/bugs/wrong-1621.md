# wrong-1621: the mirror's lag counts on an object that its bucket has lost

**Open. No fix exists.** **Found by** the model that built [the mirror](../mirror.md#what-the-lag-cannot-know). Shown in simulation.

**How it shows.** The mirror's bucket loses an object that it had confirmed, and that was read back. Health goes on promising its writes for up to 10 minutes. A promotion meanwhile is refused, and names the positions. An object that rots is counted on until the scrub reaches it.

**Why no fix exists.** A bucket does not tell of a loss. Whatever health asks it, the object can go between the bucket's answer and health's, and the cluster then sees just what it would of a sound bucket.

**What narrows it.** An emptied bucket is seen at the next mark. The keeper lists each shard's packs and the snapshots every 5 minutes, and misses an object at the second listing at the latest, since a listing may be late.
The lag is then void until the object is copied again. Listing more often only trades requests for minutes.
Since [loss-2002](loss-2002.md) a scrub reads everything again, at 1 MiB/s for the log and for the snapshots, and `promote` names a damaged object as it does a lost one.

**Tests.** `MirrorTest.aLostPackIsCopiedAgain` and `aPromotionNamesWhatTheBucketHasLost`. `MirroredIndexesTest.theLagPromisesNothingThatTheBucketHasJustLost` is expected to fail.
