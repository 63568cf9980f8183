# hang-552: the hold of doubts outlasted its index

**Found by** the tester of [loss-15](loss-15.md)'s hold, a model, on real data of 0.2.0.

**Cause.** The doubts were read once, so a new index of the same name was held too.

**Fix.** Shards that have doubts are read again every second.

**Test.** `aHoldEndsWithItsIndex`, in the indexer's `UpgradeTest`.

**Cost.** Those reads. `_cat/indices`, and an `_mget` with one held document, still fail as a whole during a hold.
