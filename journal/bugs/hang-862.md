# hang-862: a write of a replaced roll waits for the next write

**Fixed.** **Found by** the fixer of [hang-7](hang-7.md), a model, as a cost of that fix.

**How it showed.** A roll begins while a write is pending, and takes another. A fallback replaces the roll, and the metadata fails before that commits. The old backend returns, and the second write still waits.

**Cause.** A takeover would finish the abandoned roll if the old segment ended with one of its batches. So those counted as durable only together with a later block, and an idle shard has none.

**Fix.** The abandoned roll's segment stays open for the batches that it was given (`OpenSegment.abandonRollTo`). It lies in the same place as the old one, and returns with it. Once both have a batch, a takeover keeps it whichever it picks.

**Cost.** A takeover may still pick either, so consumers get those writes only after the cut's link or a later batch, as with any cut in doubt ([hang-670](hang-670.md)).

**Not taken.** An empty record as the later block. It takes a position, which every consumer would see.

**Tests.** `LinkInDoubtTest.thatWriteNeedsNoNextOne` failed first. `RollTest.aWriteOfAnAbandonedRollIsAlsoReleasedOnceThatRollsSegmentHasIt` adds the takeover, and the Spin model has the new rule.

**Wrong guess.** That any roll in doubt shows it. No cut can replace a roll whose link has been proposed.

A tester, a model, read the fix and found no fault. It was not tried on real processes.
