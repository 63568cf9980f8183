# loss-458: lifecycle rules went unseen, or were forgotten

**Fixed** in 0.6.0. **Found by** a model, by reading. Not tried on real processes.

**How it showed, and why.** A rule that moves objects to cold storage sends no `x-amz-expiration`. And once the object that had shown a rule was deleted, its next get counted as an answer without one. Either way the log could leave the brokers for that bucket.

**Fix.** Each trial asks for the bucket's rules (`S3Lifecycle`). A rule whose object is gone stands for ten minutes, or until an object that is as large shows none.

**It leaves** a cold rule unseen where the keys lack `s3:GetLifecycleConfiguration`: nothing else shows one ahead of time, and requiring the right would stop sound clusters. Such objects can be restored in the store. That is [hang-853](hang-853.md).

**Cost.** One request for each trial.

**Test.** `S3BucketTest.aLifecycleRuleOutlivesTheObjectThatShowedIt` and `aRuleThatMovesOurObjectsToColdStorageIsKnownUntilItIsRemoved`, on a mock.
