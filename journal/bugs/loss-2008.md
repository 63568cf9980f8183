# loss-2008: a move into the mirror's bucket under another address left one copy

**Fixed** in 0.8.0. **Found by** a model as tester, on real processes and a mock of S3.

**How it showed.** `move-bucket` took the mirror's bucket through a second endpoint. Health stayed green while one bucket held both.

**Cause.** The move and `mirror --to` [compared addresses](wrong-1671.md).

**Fix.** The move looks for the mirror's entry in its target. `mirror --to` puts a new object in the cluster's bucket, and looks for it through the mirror's address. The keeper repeats that every 20 s and voids the lag, which covers two orders at once, and a bucket that did not answer the first time.

**Cost.** Three small requests in 20 s. A bucket that holds someone's copy of the mirror is refused as a move's target too.

**Tests.** `BucketMoveTest.aMoveIntoTheMirrorsBucketByAnotherAddressIsRefused` and `aMirrorDoesNotCountInTheClustersOwnBucketUnderAnyAddress`.
