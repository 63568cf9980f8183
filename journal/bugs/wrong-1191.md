# wrong-1191: after an accepted loss, a lost write's position can hold a write that was never acknowledged

**Open, and no fix is known.** **Found by** seed 2,000,000,014 of the simulator at 359d7b09, whose events other changes had moved. Not tried on real processes. The rebuild's code is that of 0.6.0.

**How it showed.** A writer was deposed unheard while it cut a shard to objects, and stored three writes there under a link that lost. Its heir stayed on brokers, and acknowledged the resends at those positions.
Then every broker's disk and the metadata were lost, before the archive had the takeover. After `recover --accept-loss` the positions held the deposed writer's copies, with other timestamps, where there should be a gap.

**Cause.** A rebuild takes the highest epoch that it finds, and nothing of the heir's was left.

**Why no fix.** Had the link won, the same three writes would have been acknowledged, and the bucket, the archive and the wiped disks would hold the same bytes. Dropping them would lose acknowledged writes in that history.
A surviving witness can show that a later epoch wrote, but its note does not say where that epoch began. Adding that to the notes would narrow the bug, and was not built.

**Test.** `ChainRebuildTest.aLostWritesPositionIsNotFilledFromACutWhoseLinkLost` is expected to fail.
