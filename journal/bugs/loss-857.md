# loss-857: tokens share an idempotency key that was used in the five minutes before the upgrade to 0.6.0

**Open.** It is what [loss-288](loss-288.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A key that 0.5.0 took is still remembered, and another token sends equal actions under it. They count as a resend, and are not logged.

**Cause.** A claim of 0.5.0 names no token.

**No fix can give both tokens the right answer.** Take two histories: 0.5.0 logged the request for token A, or for token B. Its claim hashes only the key and the actions, so both leave the same log. Now B sends the request.
In the first it must be logged, and in the second it must not. Letting only the first token join would pass the test, and double a write whenever the owner comes second.
Refusing both as of unknown outcome loses nothing, but fails every ordinary resend across the upgrade. Nothing was built.

**Test.** `TenantsTest.twoTokensDoNotBothJoinAClaimWithoutAScope` is expected to fail.
