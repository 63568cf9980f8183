# wrong-38: health said what was not so

**Found by** testers (models), on real processes and stand-in stores.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Yellow while every search failed, with one metadata member stopped and another restarted | Each search asks the metadata, and `Diagnosis` looked only at replicas | A cluster with indexers is red while the metadata does not answer | `HealthTest` |
| Yellow while every search waited for a refresh | A replica counted as serving however far it was from the refresh | After 5 s it does not (`RefreshWatch`) | `FreshnessTest.replicasThatCannotReachARefreshDoNotCountAsServing` |
| Green while cleanup failed for ever | The store failed a batch that named an absent key, as each repeated delete does. `Cleaner` only logged that | Such a batch is deleted key by key. A step of cleanup that fails for 20 s is reported | `S3BucketTest.theKeysOfAFailedBatchAreDeletedOneByOne`, `CleanupTest.cleanupThatKeepsFailingIsReportedUntilItWorks`, `RecoveryTest.oldSnapshotsThatCannotBeDeletedAreReported` |
| A sound snapshot was called damaged after a few 503s | A store can give the same error when it is busy and when an object is damaged | Health says that it could not be read. It is still replaced, which is right in both cases | `RecoveryTest.aPeerReplacesABadSnapshot` |
| A bucket like R2's was called versioned | A version's id in the answer to a PUT was taken for proof | A probe is put and deleted, and only a version or a marker that is left counts | `S3BucketTest.aBucketThatDoesNotSayIsVersionedOnlyIfADeleteLeavesSomething` |
| `lag_millis` read 0 just after 129 s | It was the age of the present probe alone | It is at least the time that the last probe took | `LagTest` |
