# wrong-15: a keyed write through an alias got 409 when it was resent across the upgrade from 0.2.0

**Open, and not tried.**

**Found by** the tester of the operator's tools, a model. A bulk with an idempotency key was logged just before the full stop. Its resend got 409, although it was the same request.

**Cause.** A claim holds a hash of the request. Release 0.2.0 hashed the index behind an alias, and later ones hash the name as given.

**Test.** `NameChangesTest.aKeyThatWasClaimedUnderTheIndexsNameIsResentThroughItsAlias`.
