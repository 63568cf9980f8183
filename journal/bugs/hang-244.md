# hang-244: one read of an accepted loss keeps the log on the brokers

**Fixed** in 0.6.0. **Found by** the tester of the operator's tools, a model. [loss-203](loss-203.md)'s fix caused it, and stays, since that bug was worse.

**How it showed.** After `move-bucket --accept-loss`, someone reads a lost position. Aged segments then stay on the brokers, and drains stop, although the new bucket is sound.

**Cause.** A service that misses an object calls its bucket unfit until that segment is dead, or the service restarts. An accepted loss is recorded nowhere.

**Fix.** The commit that ends a move records the segments that its audit found lacking (`AcceptedLosses`), and `LostObjects` leaves those out. A cancelled move records nothing.

**Not taken.** Excusing every segment from before the move would hide what the new bucket loses of them.

**Cost.** 12 bytes of metadata for each such segment, until the next move. Its readers still get an error, but health no longer names it, nor a further loss in the same segment.

**Tests.** `BucketMoveTest.aReadOfAnAcceptedLossKeepsNothingOnTheBrokers` fails without the fix. `aLossInTheNewBucketStillCountsAfterAnotherWasAccepted` holds the other side.
