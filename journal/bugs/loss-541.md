# loss-541: one 503 let a sweep delete a base's sound copies

**Found by** the tester of [loss-207](loss-207.md)'s fix, a model, on real processes.

**How it showed.** A base's manifest was damaged, and one get of its twin was refused. The sweep deleted both, and a restore within the retention then failed.

**Cause.** An error counted as "no twin", so the base passed for lost.

**Fix.** A manifest is lost only once its twin is known to be absent or damaged. No sweep deletes the manifest of a base on record, or its twin.

**Test.** `DamagedBasesTest.aSweepKeepsADamagedBaseWhoseTwinIsNotServedForAWhile`.

**Cost.** A partition is not swept while such a twin cannot be read.
