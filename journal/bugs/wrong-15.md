# wrong-15: a keyed write through an alias got 409 when it was resent across the upgrade from 0.2.0

**Open in part;** the end says which.

**Found by** the tester of the operator's tools, a model. A bulk with an idempotency key was logged just before the full stop. Its resend got 409, although it was the same request.

**Cause.** A claim holds a hash of the request. Release 0.2.0 hashed the index behind an alias, and later ones hash the name as given.

**Fix.** After a conflict, the gateway tries the claim once more with its aliases resolved. Only if that conflicts too is the answer 409.

**Cost.** One more round trip before each 409. A request to an index, and the same one through its alias, now count as one under one key, in that order.

**Open,** and not tried; `NameChangesTest.alsoAfterThatAliasHasMoved` shows it. If the alias is swapped between the first attempt and the resend, the answer is 409, as it was in 0.2.0.

**Test.** `NameChangesTest.aKeyThatWasClaimedUnderTheIndexsNameIsResentThroughItsAlias`.
