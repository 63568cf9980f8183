# loss-857: tokens share an idempotency key that was used in the five minutes before the upgrade to 0.6.0

It is what [loss-288](loss-288.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A key that 0.5.0 took is still remembered, and another token sends equal actions under it. They count as a resend, and are not logged.

**Cause.** A claim of 0.5.0 names no token.

**No fix can give both tokens the right answer.** Take two histories: 0.5.0 logged the request for token A, or for token B. Its claim hashes only the key and the actions, so both leave the same log. Now B sends the request.
In the first it must be logged, and in the second it must not. Letting only the first token join would pass the test, and double a write whenever the owner comes second.

**Fix.** So neither is given one. While a shard remembers a claim from 0.6.0 or earlier, a request under that key that may be another token's gets 500 `outcome_unknown_exception`, and nothing is logged.
The claims of 0.6.0 name no token either, so this covers the upgrade to 0.7.0. It replaces all code that rebuilt earlier claims and entries; see [whose key it is](../idempotency-keys.md).

**Cost.** Where several tokens may write, an ordinary resend across the upgrade gets that 500 and not its first items. A gateway asks each shard once whether it has such claims, and makes two more trips for each keyed request while it has.

**A claim of 0.2.0 is never joined.** A later claim is joined where only one token can have made it. Release 0.2.0 recorded no revocations, so a token that it revoked was overlooked, and the cluster's token joined its claim.
Those bytes are the same as in [wrong-15](wrong-15.md), and we had held that its resend must get its first answer. But "unknown" is true of both, and the first answer of only one.
So a resend across the upgrade from 0.2.0 gets the 500 even with one token, and the code that rebuilt that release's hashes is deleted.

**Tests.** `TenantsTest.aKeyThatWasClaimedBeforeTheUpgradeHasAnUnknownOutcomeUntilItExpires`, `aClaimFromBeforeTheUpgradeHoldsUpNoOtherKey`, and `OwnerlessClaimsTest`.

**Tried by** a tester, a model, on real processes. Across the upgrade from 0.6.0, a scope's only token got its first items, and one with a rival got 500, also after the rival was revoked. The cluster's token gets 500 as soon as any named token may write.
