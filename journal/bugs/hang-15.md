# hang-15: a backend that died and was then removed kept health yellow for ever

**Found by** the tester of the core, a model. After a fallback, a switch away and the removal of the dead servers, `wait` failed until the writers restarted.

**Cause.** `Fallback` gave up its verdict on a backend only after good probes, which one with no servers never passes.

**Fix.** It forgets a backend that has fewer servers left than its quorum, and that no shard uses. The first fix asked for none left, and a new tester kept one broker.

**Test.** `RemovalsTest.aBackendThatDiedAndWasRemovedIsNoLongerWaitedFor`. **Cost.** None.
