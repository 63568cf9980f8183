# wrong-1004: a delete created its missing index

**Found by** a model, which read the manual's caveats as bugs.

**How it showed.** `DELETE /prodcts/_doc/1` with an idempotency key said `not_found`, and made the index. OpenSearch says `index_not_found_exception`. A `delete` by `_append`, the Java client or `load` made it too,
so a feed's late delete brought back an index that had been deleted.

**Cause.** A delete without a key is refused before it is logged. With a key, every copy has to log the same entries, so none could be left out for a reason that may change.

**Fix.** The key's claim records which deletes found no index, and they are never logged. A copy that finds otherwise conflicts with that claim, reads it, and goes by it.
A delete that is logged, with a key or with no conditions, no longer creates its index (`LogRecord.IDLE_DELETE_RULES` for the second).
As in OpenSearch, a delete with an external version and an update still do.

**A wrong guess.** Setting `KEEP_ABSENT` alone looked enough. But the logged delete leaves its version, so the index's first write to that id would get version 2, and the wording of a resend's 404 would follow the present state.

**Cost.** The 409 of a keyed request with a delete takes a read of the claim. If cleanup has taken that within the key's five minutes, the answer is that the outcome is unknown.

**Tests.** `KeyedResendTest.aDeleteNeitherMakesItsIndexNorTouchesOneThatIsMadeLater` and `aBulkKeepsItsItemsWhileTheIndexesOfItsDeletesComeAndGo`, and `IdleDeletesTest`.

**Tried by** a tester, a model, on real processes. Keyed deletes kept their answers while their index came and went, and neither they nor an appended delete made one.
