# wrong-80: the feed of changes leaves out the writes to an index whose mapping has gone

**Fixed** in 0.5.0, before the feed was released. **Found by** an independent tester (a model), by reading, and shown on real processes.

**How it shows.** Under a retention of 2 minutes, an index of 40 documents is deleted while a consumer holds the log. The feed has 44 changes for it, also after the indexers restart.
Five minutes later the same positions have only the 4 deletions, with status 200, where the manual promises the same changes or 410. A mirror still ends right, but a reader that counts changes does not.

**Cause.** The log can outlive a deleted index's mapping. Without that, a replay rejects the index's writes, and a rejected write is no change.

**Fix.** Neither a replica nor a replay tells of such a position. A page ends before it, and a read of it gets 410.

**It leaves** a needless 410 for a write whose index never existed, once its name has been an alias and been removed. The metadata cannot tell the two apart.

**Test.** `FeedReaderTest.theChangesOfAnIndexThatIsForgottenAreRefusedAndNotLeftOut` fails without the fix.
