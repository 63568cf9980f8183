# loss-1002: two tokens sent an equal write under one idempotency key, and one was dropped

**Found by** a model, which read the manual's caveats as bugs.

**How it showed.** Two tills, each with its own token, posted an equal sale under `receipt-1`. Both got 201, and there was one document.

**Cause.** A key was scoped by its token's indexes, so all tokens with the same limits shared their keys.

**Fix.** A claim's producer is made from the key and the token's name. A token that is revoked and made again under its name keeps its keys, whatever its rights and indexes.
[Whose key it is](../idempotency-keys.md) has the options.

**Cost.** A resend under a token of another name is a new write. A limited token's keyed write saves a trip to a writer.

**Tests.** `TenantsTest.twoTokensWithTheSameLimitsBothStoreEqualWritesUnderOneKey` and `aTokenThatIsMadeAgainUnderItsNameResendsWhateverItsLimits`.
`eachHasItsOwnIdempotencyKeys` had let a token of another name join a key, and so asserted this bug.

**Tried by** a tester, a model, on real processes. Four tokens under one key stored four documents, and a token that was made again under its name got its first answer.
