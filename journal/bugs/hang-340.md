# hang-340: one passing 3xx or 4xx of the bucket fails a restore or reindex

**Fixed** in 0.6.0. **Found by** a tester, a model. It is what the fix of [wrong-220](wrong-220.md) left.

**How it showed.** A mock bucket answers one get of a snapshot's object with a bare 404 or 408, a 307, or a 400 with `KMS.ThrottlingException` or `TokenRefreshRequired`, and is then well. The job is `failed` at once, with green health. So ended 19 of 20 jobs; in the other, another reader presumably took the error. With 500, 503 `SlowDown` or 403, all 6 were done. Nothing is lost.

**Cause.** `S3Errors.classify` makes these answers `INVALID`. `SnapshotObjects.read` passes on what is not transient, and `FirstCopy.giveUp` takes any `INVALID` for a fault of the job, without trying another base.

**Fix.** `S3Errors` calls the answers that pass by themselves transient: 307, 408, throttling and internal errors of KMS, `TokenRefreshRequired` and `IncompleteBody`. `CheckedBucket`, which every indexer and object-log service goes through, turns any other `INVALID` of a call into `UNKNOWN`. So a snapshot's object is asked for again, and is unreadable only if that lasts.

**The other users.** By reading, a final refusal also passed for "no lifecycle rule" and "no versioning", and closed the bucket for a moment if it hit the label. The named answers no longer do. Reads of the log were not affected, since `BucketQueue` makes every error transient. A 307 still makes the client try virtual-hosted addresses.

**Not changed.** A bare 404 still ends `create`, `recover` or `move-bucket` with its message, since it usually means a wrong address there.

**Cost.** A job waits until it is cancelled if the store refuses its last base for good. An endpoint that always redirects is reported after 5 s, not at once.

**Tests.** `JobWaitsTest.aRestoreOutlastsOneRefusalOfTheBucket`, `CheckedBucketTest.noUserTakesTheStoresRefusalForAFaultOfItsOwnRequest` and `S3ErrorsTest.aRefusalThatPassesByItselfIsNotFinal` fail without the fix.
