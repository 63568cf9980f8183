# wrong-1191: after an accepted loss, a lost write's position can hold a write that was never acknowledged

**Open, but narrowed.** No whole fix is known. **Found by** seed 2,000,000,014 of the simulator at 359d7b09, whose events other changes had moved. Not tried on real processes. The rebuild's code is that of 0.6.0.

**How it showed.** A writer was deposed unheard while it cut a shard to objects, and stored three writes there under a link that lost. Its heir stayed on brokers, and acknowledged the resends at those positions.
Then every broker's disk and the metadata were lost, before the archive had the takeover. After `recover --accept-loss` the positions held the deposed writer's copies, with other timestamps, where there should be a gap.

**Cause.** A rebuild takes the highest epoch that it finds, and nothing of the heir's was left.

**Why no rebuild can tell.** Had the link won, the same three writes would have been acknowledged, and the bucket, the archive and the wiped disks would hold the same bytes. Dropping them would lose acknowledged writes in that history.

**Narrowed.** A note now says where its epoch began, and a rebuild first asks the witnesses. If one knows of a write in a later epoch than any that is found, all from that epoch's start on is dropped.
What remains needs every witness of the heir's writes to be gone, old or silent for that poll too: the heir's disk, and those of most members or the stand-ins. Notes of 0.6.0 name no start.

A start counts only once its epoch has a durable write, since an announced segment is noted before its start is certain. It is ignored if that epoch or a later one is found, whose own origin then decides.

**Tests.** `DeposedCutTest` has the whole story on a simulated cluster, and fails without the note. `ChainRebuildTest.aLostWritesPositionIsNotFilledFromACutWhoseLinkLost` has no witness, and is expected to fail.

**A second sighting,** by seed 2,000,000,007 of `CrashingFeedsTest` at be6eeade. There the link had won. A write that was sent to both segments during the cut reached only the old one, beyond its recorded end, and the next owner gave that position again.
Three of four brokers, two members and every writer then lost their disks, and the third member got an old one. The last broker still had that write, and nothing said that it had been cut off.

The simulator demanded there what cannot be had, so any change that moved its events could fail it. `GapWatch` now excuses just this: the positions from a later owner's start on, when none of its segments is found and no disk has a note of its epoch.
A second reader, a model, found the first form of that too wide in three ways, which are closed. A note that was never stored would still be excused; `DeposedCutTest` guards that.

## An heir that waits for the bucket

The proof above assumes that an heir may acknowledge before the bucket knows of its start. So an heir on brokers was made to release nothing until the archive had its first link. The commits are "Hold an heir's releases until the archive has its start" and the next, which takes it out.
These are medians of seven simulated runs in three zones, with a bucket as slow as S3, in ms.

| | Before | Archived at once | The heir waits for that |
|---|---|---|---|
| From a writer's death to the heir's first acknowledgement | 375 | 352 | 506 |
| The same for a zone's | 652 | 651 | 769 |
| The same for a planned move | 13 | 13 | 229 |
| From the heir's link until the archive has it, after a writer's death | 975 | 119 | 163 |

**Not kept.** Every failover and every step of a rolling restart pays a PUT, and one ordinary fault may cost no more than it did. In an outage of the bucket takeovers would have to stop, though brokers are there to ride those out, and a zone can hold both a writer and a lone bundled store.
A wait with a time limit would pay the same, and leave the bug in just those outages, where its window is longest.

The PUT cannot be hidden or spared. It cannot begin before the seal, which finds the start. And an heir cannot know that it is needless: a writer that is deposed unheard may cut to objects afterwards, and any broker that missed the seal may hold a write beyond the end.

**Kept.** The archive takes an heir's link at once (`DeposedCutTest.anHeirsStartIsArchivedAtOnce`). With a sound bucket, the disks must now be lost within about 0.1 s of the takeover, not 1 s. That costs up to one more object for each round of takeovers.
A rebuild also hears more witnesses, since [a write needs a quorum of them](loss-20.md#silent-and-emptied-witnesses). The simulator's excuse stays, and so does the expected failure.
