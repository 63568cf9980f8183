# loss-857: tokens share an idempotency key that was used in the five minutes before the upgrade to 0.6.0

**Open.** It is what [loss-288](loss-288.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A key that 0.5.0 took is still remembered, and another token sends equal actions under it. They count as a resend, and are not logged.

**Cause.** A claim of 0.5.0 names no token.

**No fix was built.** Nothing tells whose resend it is, and the other guess doubles a write.

**Test.** `TenantsTest.twoTokensDoNotBothJoinAClaimWithoutAScope` is expected to fail.
