# loss-245: a new backend started in the bucket that the cluster had left

**Fixed** in 0.6.0. **Found by** the tester of the operator's tools, a model, from a suspicion.

**How it showed.** After `move-bucket`, `add object-log --backend east --like` took a file from before the move. Health was green, and 100 writes went when the old bucket was deleted.

**Cause.** A new backend gave its first label to any bucket.

**Fix.** It refuses a bucket whose `MoveMarks` say that the cluster has left, and no first label is given during a move. An emptied bucket has no marks, so the metadata also keeps the addresses that the cluster has left.

**Not taken.** Requiring one of the cluster's labels there: a backend may have a bucket of its own.

**Cost.** One listing at a backend's first start. No new backend can use a former bucket under its old address.

**Test.** `BucketMoveTest.noBackendStartsInABucketThatIsBeingLeftOrWas` and `theMetadataKnowsABucketThatWasLeftUntilTheClusterReturns`.
