# wrong-550: a get during the upgrade's replay ended the hold of doubts

**Found by** the tester of [loss-15](loss-15.md)'s hold, a model, on real data of 0.2.0.

**Cause.** `DoubtHold` read each shard's doubts once, and took a get's answer as proof that the old log was applied. But a get is answered early if no waiting write has its id.

**Fix.** Nothing is kept until the replica has caught up.

**Test.** `aGetBeforeTheOldLogIsAppliedEndsNoHold`, in the indexer's `UpgradeTest`.

**Cost.** Until then, each get reads its shard's doubts.
