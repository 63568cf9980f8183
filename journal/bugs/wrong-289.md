# wrong-289: a narrower token inherited from a revoked one of its name

**Found by** a tester, a model, in the fix of [crash-202](crash-202.md). A token was revoked, and made again with limits. It read on in a scroll of an index that it could not name, and health stopped naming a consumer that it could not move.

**Cause.** Scrolls and consumers belong to a token's name, and nothing asked what that name may do now.

**Fix.** A scroll keeps the list of names that it was opened by, and each page needs a token that may use that list. Its indexes would not do, since an alias goes by its own name.
Health names a consumer whose owner is limited or lacks `read`, which also covers one that is assigned to such a token. Points in time are closed to limited tokens, and each route checks its right.

**Tests.** `TenantsTest.aTokenOfARevokedOnesNameScrollsOnlyWhatItMayName`, `TokensTest.aConsumerIsNamedUntilATokenOfItsOwnersNameCanMoveIt`.

**Cost.** The list counts against the memory for scrolls.

**By design.** The narrower token can still close such a scroll, or keep it alive. Its name owns the scroll, and neither shows it a document.
