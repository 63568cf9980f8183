# crash-10: a rejected `add` showed the stored number

**Found by** reading (a model), as a suspicion. It was reproduced in a unit test, and not on real processes.

**How it showed.** An `add` whose sum does not fit its field is rejected, and the reason quoted the sum. A token with only `write` may ask for that reason, so it could read the stored number of a whole-number field without changing it.

**Fix.** The reason for a rejected `add` names the field and what it needs, and no value. Every other reason quotes only the write itself, or a version.

**Test.** `EffectsTest.theReasonForARejectedAddShowsNoStoredNumber`.

**Cost.** None. Reasons that are on record already stay as they are.

**Left.** Whether a write is rejected, or changes nothing, still tells its sender something about the document, as in OpenSearch.
