# wrong-111: a restore after an accepted loss lacks writes that the index had

**Fixed** in 0.5.0, before `restore` was released. **Found by** an independent tester (a model), by reading, and shown on real processes.

**How it showed.** Shards switch from brokers to objects, a snapshot follows, and the brokers are lost. After `recover --accept-loss` the index has every document, from that snapshot.
Once the snapshot had been replaced, a restore to an instant after the recovery succeeded with 30 of 80.

**Cause.** A replaced snapshot became a base only if it lay inside a gap. This one lay beyond it, so the restore replayed an older base across the gap.

**Fix.** It also becomes a base if it lies beyond a gap that no base has passed.

**Test.** `RestoreAfterLossTest` fails without the fix. Its first version passed: with no write after the snapshot, that lay at the start of the recovery's own gap.
