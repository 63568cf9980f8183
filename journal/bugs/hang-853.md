# hang-853: a rule for cold storage goes unseen if the keys may not read it

**Open.** It is what [loss-458](loss-458.md) left. **Found by** a model, by reading.

**How it shows.** The keys lack `s3:GetLifecycleConfiguration`, and a rule moves the cluster's objects to `GLACIER` or `DEEP_ARCHIVE`. The bucket counts as fit, so the log leaves the brokers for it.
Once the rule has acted, that log cannot be read until its objects are restored in the store.

**Cause.** `S3Lifecycle` takes a refusal for "no rule". No answer about an object names such a rule ahead of time.

**Not taken.** Calling every such bucket unfit is the only fix. Sound clusters whose keys lack that right would then, at their upgrade, refuse switches to objects and fill their brokers.

**Test.** `HiddenLifecycleTest` is expected to fail. On a mock, it shows that the bucket raises no objection. No store with cold storage was tried.
