# wrong-111: a restore after an accepted loss lacks writes that the index had

**Fixed** in 0.5.0, before `restore` was released. **Found by** an independent tester (a model), by reading, and shown on real processes.

**How it showed.** Shards switch from brokers to objects, a snapshot follows, and the brokers are lost. After `recover --accept-loss` the index has every document, from that snapshot.
Once the snapshot had been replaced, a restore to an instant after the recovery succeeded with 30 of 80.

**Cause.** A replaced snapshot became a base only if it lay inside a gap. This one lay beyond it, so the restore replayed an older base across the gap.

**Fix.** It also becomes a base if it lies beyond a gap that no base has passed.

**Test.** `RestoreAfterLossTest` fails without the fix. Its first version passed: with no write after the snapshot, that lay at the start of the recovery's own gap.

## Three more forms

A model found these in the simulator, by trying that test with a split and a join. Each fails `RestoreAfterLossTest` without its fix.

| How it showed | Cause | Fix |
|---|---|---|
| The same short restore, after a split or a join | The snapshot was retired with its partition, and never replaced | A new partition's snapshot makes bases of its parents' by the same rule |
| A split was under way at the loss. The index had 23 documents after the recovery, and many more, with other values, once the split ended | The new partitions crossed the gap from their own, later snapshots | The commit that gives a shard a gap gives up the build, which then starts again |
| A restore of an instant after the recovery said that the index had no documents. Had only some shards been quiet, it would have lacked theirs | A gap counted as the write after it, which a quiet shard gets late or never | It also counts as past once the segment before it has ended |
