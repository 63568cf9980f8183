# Object log: what a damaged object may hide

## The problem

One flipped byte in an object of ended segments closed every shard of its service to writes, because a scan failed as a whole. Reads tried
one copy of a block, although most are stored twice. Compaction made no pack of a shard that had one bad block.

Skipping the object is wrong too: it may hold a segment's last blocks, and their positions would be given again.

## Which segments must wait

| Option | Result |
|---|---|
| All open segments of the incarnation | What 0.2.0 did |
| Those with no run in a later object | Not built. It looked right, but a later object may carry an old run again while a newer run lies only in the damaged one. `aRunThatIsSentAgainDoesNotShowThatNothingFollowsIt` has that case |
| Those whose shard lies in the damaged range of the object | Not built. A small object is lost whole |
| **Those with no run that was first sent in a later object** | Chosen, in 2d906f1. It takes one bit of each run, and version 2 of the table. Runs of version 1 count as sent again |

Before that, a scan uses the directory's copy of the table, or rebuilds the table from the blocks. Directories used to leave only when full, so an idle
service's last objects had no second record. They now leave within seconds, for at most one more PUT a second.

## What random runs found

With damage added, 2 of the first 200 seeds of `RandomRunTest` never finished cleaning up. In one, an empty object had a flipped bit and no block
to rebuild its table from. In the other, an object with a sound table was left over; the likely cause is a damaged copy that outlived the sound one from which the pack was made.
Empty tables are now repaired, and compaction looks for a damaged run in the packs.

Of 3,000 seeds, 1060 and 1104 then left an object whose table could not be rebuilt. The repair ended a run where either its size or its end offset said so, and a flipped bit
can move one of them onto an earlier block's edge. It now tries each by itself. Seeds 0 to 2,999 passed at 54c8041.

## The checks can fail

| Removed | Caught by, in `DamageTest` |
|---|---|
| Trying other copies | `aRunIsPiecedTogetherFromTheSoundBlocksOfItsCopies`, `aSecondPackIsReadWhereTheFirstIsDamaged` |
| Waiting for an unreadable object; or making only some segments wait | `onlyTheSegmentWhoseEndAnUnreadableObjectMayHoldWaits` |
| The bit for a first send | `aRunThatIsSentAgainDoesNotShowThatNothingFollowsIt` |
| Rebuilding a table | `aTakeoverGoesThroughADamagedTable`, and `RandomRunTest` |
| Counting a lost object that a directory names; or remembering it after a read | `aLostLastObjectThatADirectoryNamesDoesNotShortenTheSegment` |
| Compacting from another copy | `compactionTakesTheSoundCopy`, and `RandomRunTest` |
| Reading a pack back | `aPackThatReadsBackWrongReplacesNothing` |
| Noting losses for health | `healthShowsALossThatAReaderHasMetUntilItsSegmentIsDead` |

## Left as it is

An object of which nothing can be read is never deleted. The loss of a segment's last object in the seconds before a directory names it cannot be seen.
