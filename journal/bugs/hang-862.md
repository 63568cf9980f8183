# hang-862: a write of a replaced roll waits for the next write

**Open.** **Found by** the fixer of [hang-7](hang-7.md), a model, as a cost of that fix.

**How it shows.** A roll begins while a write is pending, and takes another. A fallback replaces the roll, and the metadata fails before that commits. The old backend returns, and the second write still waits.

**Cause.** A takeover would finish the abandoned roll if the old segment ended with one of its batches. So those count as durable only together with a later block (`OpenSegment.withholdFrom`), and an idle shard has none.

**Not tried.** Appending a block with no write. Offsets stand for positions, so that changes the format.

**Test.** `LinkInDoubtTest.thatWriteNeedsNoNextOne` is expected to fail. The same steps pass with a next write.

**Wrong guess.** That any roll in doubt shows it. No cut can replace a roll whose link has been proposed.
