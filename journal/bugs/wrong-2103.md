# wrong-2103: with a short retention, a keyed delete's resend got 500

**Found by** a tester, a model.

**How it showed.** With a retention of 10 s, a keyed delete was resent within its five minutes, after its index had been deleted. It got `outcome_unknown_exception`, not its first answer. Nothing was doubled.

**Cause.** A key's claim says which deletes found no index. A copy that finds otherwise conflicts with the claim and reads it, but cleanup had taken it.

**Fix.** The shard still knows a copy of the claim from any other, so the resend offers the claims that the first copy can have made (`AbsenceGuesses`). With up to five names those are all, and a request that matches none gets its 409.
Keeping the log for five minutes would have overridden the retention that an operator has set.

**Cost.** Up to 64 more trips to a writer, only once the claim is gone. [wrong-2271](wrong-2271.md) has the case of more names.

**Test.** `KeyedResendTest.deletesKeepTheirAnswersOnceCleanupHasTakenTheirClaims`.
