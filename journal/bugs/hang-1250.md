# hang-1250: a replica that overtook into a gap opened again for ever

**Fixed** in 0.7.0. **Found by** `FirstAttemptsTest`, with 256 shards on objects, when other changes had shifted its seed.

**How it showed.** After a recovery, an indexer said for two minutes that "the log may have lost writes that were applied before their turn", and health never turned green. No write had been lost.

**Cause.** A write waited over a second for its field, so later ones overtook it, up to the gap that the recovery had left. `Applier` took any gap for a loss while some write was skipped.
Opening again also began the wait for the field anew.

**Fix.** An overtaking replica waits at a gap. Only a gap that it meets on going back shows a loss.

**Test.** `OvertakingLimitsTest.aGapBeyondASkippedWriteIsCrossedInItsTurn` fails without it.

A tester, a model, read the fix and found no fault. It was not tried on real processes.
