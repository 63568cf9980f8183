# wrong-1191: after an accepted loss, a lost write's position can hold a write that was never acknowledged

**Open, but narrowed.** No whole fix is known. **Found by** seed 2,000,000,014 of the simulator at 359d7b09, whose events other changes had moved. Not tried on real processes. The rebuild's code is that of 0.6.0.

**How it showed.** A writer was deposed unheard while it cut a shard to objects, and stored three writes there under a link that lost. Its heir stayed on brokers, and acknowledged the resends at those positions.
Then every broker's disk and the metadata were lost, before the archive had the takeover. After `recover --accept-loss` the positions held the deposed writer's copies, with other timestamps, where there should be a gap.

**Cause.** A rebuild takes the highest epoch that it finds, and nothing of the heir's was left.

**Why no fix.** Had the link won, the same three writes would have been acknowledged, and the bucket, the archive and the wiped disks would hold the same bytes. Dropping them would lose acknowledged writes in that history.

**Narrowed.** A note now says where its epoch began, and a rebuild first asks the witnesses. If one knows of a write in a later epoch than any that is found, all from that epoch's start on is dropped.
What remains needs every witness of the heir's writes to be gone, old or silent for that poll too: the heir's disk, and those of most members or the stand-ins. Notes of 0.6.0 name no start.

A start counts only once its epoch has a durable write, since an announced segment is noted before its start is certain. It is ignored if that epoch or a later one is found, whose own origin then decides.

**Tests.** `DeposedCutTest` has the whole story on a simulated cluster, and fails without the note. `ChainRebuildTest.aLostWritesPositionIsNotFilledFromACutWhoseLinkLost` has no witness, and is expected to fail.

**A second sighting,** by seed 2,000,000,007 of `CrashingFeedsTest` at be6eeade. There the link had won. A write that was sent to both segments during the cut reached only the old one, beyond its recorded end, and the next owner gave that position again.
Three of four brokers, two members and every writer then lost their disks, and the third member got an old one. The last broker still had that write, and nothing said that it had been cut off.

The simulator demanded there what cannot be had, so any change that moved its events could fail it. `GapWatch` now excuses just this: the positions from a later owner's start on, when none of its segments is found and no disk has a note of its epoch.
A second reader, a model, found the first form of that too wide in three ways, which are closed. A note that was never stored would still be excused; `DeposedCutTest` guards that.
