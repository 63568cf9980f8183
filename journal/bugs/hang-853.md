# hang-853: a rule for cold storage went unseen if the keys might not read it

**Fixed** in 0.7.0. It is what [loss-458](loss-458.md) left. **Found by** a model, by reading.

**How it showed.** The keys lacked `s3:GetLifecycleConfiguration`, and a rule moved the cluster's objects to `GLACIER`. The bucket counted as fit, so the log left the brokers for it.

**Cause.** `S3Lifecycle` took a refusal for "no rule". No answer about an object names such a rule ahead of time.

**Fix.** Only `NoSuchLifecycleConfiguration` means that. After any other refusal the rules are unknown, and the bucket gets no data until the keys have the right, or an operator sets `lifecycle_checked`. See [the decision](../lifecycle-rules.md).

**Cost.** A sound cluster with narrow keys needs one of those two before its upgrade. That is why 0.6.0 left this open.

**Test.** `LifecycleRulesTest.rulesThatHaveNotBeenReadAreUnknown`, which replaces `HiddenLifecycleTest`. No store with cold storage was tried.

**Tried again.** A tester, a model, upgraded a cluster of 0.6.0 on a mock that answered 403, then 501 and a bare 404. Its shard fell back, all 200 writes stayed readable, health named the way out, and `lifecycle_checked` brought the shard back.
