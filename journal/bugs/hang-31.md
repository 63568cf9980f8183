# hang-31: a busy replica took itself for cut off, and refused searches for its whole backlog

**Fixed.** It came with the fix of [wrong-27](wrong-27.md), and was in no release.

**Found by** a model's reading. Its fixer reproduced it with `Feeds` and `Lag` on the simulated host, and not on real processes.

**Cause.** Blocks that are larger than a page take turns, and one that has to wait is dropped and read again. A shard with no block in hand counted as getting nothing.
So 10 s in which the replica could apply little made it cut off, which ends only when it has reached tails that it asked for afterwards.

**Fix.** A shard counts only while its latest read is unanswered, failed or empty (`Feeds.awaitsLog`). That also covers one that gave up its block for another's sake.

**Test.** `FeedsTest.aBusyReplicaWhoseBlocksWaitForTheirTurnIsNotCutOff`.

**Cost.** None known.

**Left.** After a real cut of 10 s, a replica refuses until it has caught up, however long its backlog. That is meant: its answers would be at least that old.
