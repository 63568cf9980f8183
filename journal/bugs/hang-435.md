# hang-435: a move back is refused if the new bucket has lost its marks too

**Fixed** in 0.6.0. It is a rest of [hang-320](hang-320.md). **Found by** a tester, a model, on a mock of S3.

**How it showed.** After a move, the new bucket loses all but its present labels. `move-bucket --accept-loss` to the old one is refused as another cluster's. Nothing is lost by that.

**Cause.** The only two signs that the buckets had one cluster, the copied labels and `moves/VERSION.arrived`, were both in the new bucket.

**Fix.** The commit that ends a move keeps the ids of the old bucket's labels in the metadata. A target that has one of them is the cluster's own.

**Not taken.** Going by the address, which the metadata already has. Another cluster may have taken over an emptied bucket.

**Cost.** One small key for each label and move, for good.

**Tests.** `BucketMoveTest.theClusterCanGoBackFromABucketThatHasLostItsMarksToo` fails without the fix. `aStrangersBucketIsRefusedAfterAMoveToo` holds the other side.
