# wrong-15: a keyed write through an alias got 409 when it was resent across the upgrade from 0.2.0

**Open in part;** see below.

**Found by** the tester of the operator's tools, a model. A bulk with an idempotency key was logged just before the full stop. Its resend got 409, although it was the same request.

**Cause.** A claim holds a hash of the request. Release 0.2.0 hashed the index behind an alias, and later ones hash the name as given.

**Fix.** After a conflict, the gateway tries the claim with its aliases resolved, as they are and as they were before each of their last 16 swaps. Only if all conflict is the answer 409. At first it tried only the present indexes.

**Cost.** One more round trip and hash of the body, before a 409, for each index that the alias has had. A request to an index, and the same one through its alias, now count as one under one key, in that order.

**Open.** 0.2.0 kept no history of aliases. If it swapped one itself after the first attempt, the answer is 409, as it was in 0.2.0; nothing is logged twice.
No fix is possible from what is stored: it is the same as if the key had been used on an index that the alias never had, which must get 409 (X5). `NameChangesTest.alsoIfThatReleaseHasMovedIt` is expected to fail.

**Tests.** `NameChangesTest.aKeyThatWasClaimedUnderTheIndexsNameIsResentThroughItsAlias` and `alsoAfterThatAliasHasMoved`.
