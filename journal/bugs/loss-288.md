# loss-288: a limited token joined an unlimited token's idempotency key

**Found by** a tester, a model, in the fix of [crash-202](crash-202.md). Two tokens posted equal sales under one key. Both got 201, and there was one document.

**Cause.** A limited token looks for a claim without a scope, which it may have made under 0.5.0. An unlimited token's new claim looked the same.
It also stopped looking once it had a claim of its own, so a resend could get 409.

**Fix.** A new claim's digest starts with a mark that no earlier one has. Without its scope, a limited token offers only the earlier form, which no new claim equals.
An unlimited token offers the earlier form after a conflict, and so does a limited one whose own claim is for other actions.

**Rejected.** Reading the claim's record for its rules: cleanup may have taken it, and either guess then loses or doubles a write.

**Tests.** `TenantsTest.equalActionsOfAnUnlimitedTokenAreNotTakenForALimitedOnesOwn`. `aResendOfWhatWasClaimedWithoutAScopeCountsOnce` had let an unlimited token stand in for 0.5.0, and so asserted this bug.
It now logs the claim that the real 0.5.0 made.

**Cost.** An unlimited token's 409 takes one more hash of its body, and one more trip to a writer.

**Left.** A claim of 0.5.0 names no token, so for its five minutes equal actions of any token join it, and a limited token's other actions are logged as new.
If a claim expires between two trips of one request, the earlier form is logged, and is then treated in the same way.
That is [loss-857](loss-857.md).
