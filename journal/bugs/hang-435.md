# hang-435: a move back is refused if the new bucket has lost its marks too

**Open.** It is a rest of [hang-320](hang-320.md). **Found by** a tester, a model, on a mock of S3.

**How it shows.** After a move, the new bucket loses all but its present labels. `move-bucket --accept-loss` to the old one is refused as another cluster's. Nothing is lost by that.

**Cause.** The only two signs that the buckets had one cluster, the copied labels and `moves/VERSION.arrived`, were both in the new bucket.

**Left to try.** Keep the old bucket's label in the metadata at the move, and compare with that.

**Test.** `BucketMoveTest.theClusterCanGoBackFromABucketThatHasLostItsMarksToo` is expected to fail.
