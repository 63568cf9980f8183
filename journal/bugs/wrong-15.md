# wrong-15: a keyed write through an alias got 409 when it was resent across the upgrade from 0.2.0

**Found by** the tester of the operator's tools, a model. A bulk with an idempotency key was logged just before the full stop. Its resend got 409, although it was the same request.

**Cause.** A claim holds a hash of the request. Release 0.2.0 hashed the index behind an alias, and later ones hash the name as given.

**Fix.** After a conflict, the gateway tries the claim with its aliases resolved, as they are and as they were before each of their last 16 swaps. Only if all conflict is the answer 409. At first it tried only the present indexes.

**Cost.** One more round trip and hash of the body, before a 409, for each index that the alias has had. A request to an index, and the same one through its alias, now count as one under one key, in that order.

**If 0.2.0 swapped the alias itself,** nothing says which index it had, since that release kept no history. The resend then looks like another request under the same key, and for a long time got 409,
which says that it changed no document. Its first answer cannot be found, but the doubt can be stated. After the last conflict the gateway reads the claim's record, whose rules tell whether 0.2.0 logged it.
If so, and a name of the request may have been an alias before its history begins, the answer is 500 `outcome_unknown_exception`, and nothing is logged. So it is for such a name if the record has been cleaned up.
A 503 would be worse: clients would resend until the key expired, and the request would then be logged twice.

**Tests.** `NameChangesTest.aKeyThatWasClaimedUnderTheIndexsNameIsResentThroughItsAlias` and `aKeyThatWasClaimedUnderTheIndexsNameIsResentThroughAnAliasThatHasMoved`, and `AliasesTest.aKeysConflictIsInDoubtOnlyForAnOldClaimThroughAnOldAlias`.

**It came back in part with [loss-100](loss-100.md)'s fix,** which gave an aliased index its own `_primary_term`. The resend was not doubled, but its items had another term than the first answer. The tester's case showed that.
A gateway now reads a claim that is older than its own start, and answers with term 1 if an earlier release logged it. If the claim cannot be read, it gives the index's own term, which is valid too.
`KeyClaimsTest` checks the reading; only that case, on real processes, checks the whole.

**Since 0.8.0** every resend under a claim of 0.2.0 is told that the outcome is unknown, and nothing is logged. The claim names no token, and that release recorded no revocations ([loss-857](loss-857.md)).
