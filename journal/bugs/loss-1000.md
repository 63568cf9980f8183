# loss-1000: a lifecycle rule went unseen, and took the log

**Fixed** in 0.7.0. **Found by** a tester, a model, on mocks. It is what [loss-458](loss-458.md) left.

**How it showed.** Health was green under a rule in Google's wording, under a move to another provider's cold class, and after one 503 to the first question about rules. The log went to the bucket, and the rule took it.

**Cause.** The SDK drops every element that Amazon has not defined, only two classes counted as cold, and no answer counted as "no rule".

**Fix.** `S3Lifecycle` keeps the answer as it was sent, and `RuleReader` calls a rule harmless only if it understands why. Until the store has answered, the rules are unknown and no data is put. [The decision](../lifecycle-rules.md) has the options.

**Cost.** One more request at a node's start. Health says `will delete` of an unclear rule too, and then names the doubt.

**Tests.** `LifecycleRulesTest`. The tester's three cases on real processes failed before, and pass. No provider but MinIO was tried.

**Tried again.** A tester, a model, read `RuleReader` against more wordings and found no harmful one that passes. Two answers on real processes showed [hang-1150](hang-1150.md).
