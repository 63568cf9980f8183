# hang-732: damage in a roll's unlinked segment closes the shard

**Not fixed.** **Found by** a tester, a model, on real processes.

**How it shows.** Every copy of one block is damaged in the new segment of a roll in doubt. The shard waits, although the old segment has the same writes. 0.5.0 opens it.

**Cause.** Since [hang-7](hang-7.md)'s fix, a takeover has to finish the roll. It takes more faults than are survived, so that fix stays. Refilling the block from the old segment was not tried. Simply going on from the old one would change the segment of records that consumers have seen.

**Test.** `LinkInDoubtTest.aTakeoverGoesOnWhenOnlyTheOldSegmentHasASoundCopyOfARollsWrite` is expected to fail. It passes without the damage.
