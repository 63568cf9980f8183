# hang-1000: a harmless lifecycle rule made a bucket unfit

**Fixed** in 0.7.0. **Found by** a tester, a model, on mocks and MinIO.

**How it showed.** Under a rule for objects of over 1 GiB, or in a directory bucket, switches were refused, and writes stopped with two brokers down.

**Cause.** Conditions on size were ignored, and `x-amz-expiration: NotImplemented` was taken for a rule.

**Fix.** `RuleReader` knows the conditions that no object of a cluster meets: sizes of over 64 MiB, tags, other prefixes, old versions and custom times. That value of the header names no rule, and the bucket's configuration decides. It costs nothing.

**Tests.** `LifecycleRulesTest.aHarmlessRuleIsNoObjection` and `aDirectoryBucketsHeaderNamesNoRule`. The tester's two cases failed before, and pass.

**Tried again.** A tester, a model, set a rule for delete markers and old versions on MinIO under load, and the log stayed on objects.
