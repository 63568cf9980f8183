# wrong-521: a node that started with a wrong clock dated a token's expiry by it

**Found by** the tester of [wrong-495](wrong-495.md)'s fix, a model. It is a rest of that bug.

**Cause.** `TokenEndpoints` reads the time through `Surveyor`, which the search for other uses had missed.

**Fix.** It answers 503 until the node knows the cluster's time.

**Test.** `TokensTest.aNodeThatHasOnlyItsOwnClockTakesNoTokenThatMayHaveExpired`.

**Cost.** None.
