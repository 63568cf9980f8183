# wrong-402: a keyed resend had another `_shards.total`

**Found by** a tester, a model, in two recorded runs that changed the layout.

**Cause.** The figure was the number of replicas at the time of each answer. It is of [wrong-280](wrong-280.md)'s kind.

**Fix.** A keyed write says 1, as its `successful` does. Keeping the layout's history for a figure that nothing acts on was not worth it.

**Test.** `KeyedResendTest.aChangeOfTheReplicasChangesNoAnswer`.

**Cost.** None.
