# wrong-280: a keyed resend can answer with another `_primary_term`

**Found by** the tester of [loss-201](loss-201.md)'s fix, a model.

**How it shows.** A keyed write answers with the term 1. Its index then gets an alias, or an alias takes its name. The resend answers with the index's own term. Nothing is doubled or lost, and the index accepts both terms.
The first form is in 0.5.0 too, and the second came with loss-201's fix. A resend of a key of 0.4.0 also gets the own term if its claim cannot be read.

**Cause.** `ActionWriter.findOutcomes` takes the terms from the state of the resend's time.

**Fix.** The change that gives an index its own term holds that index's writes, and stores each shard's position (`TermChange`). A keyed write below that position is answered with the term 1, in every copy.

| Not taken | Why |
|---|---|
| Date the alias, and compare with the claim's timestamp | Two clocks would decide |
| Log the term with the write | A resend has to make the same bytes, and cannot know them |

**Tests.** `KeyedResendTest`: `anAliasThatIsAddedMeanwhileChangesNoTerm` and `anAliasThatTakesTheNameMeanwhileChangesNoTerm`.

**Cost.** Writes to an index wait while it gets its first alias, as they do in a swap. The metadata keeps 8 bytes for each shard, until a like change ten minutes later.

**Not covered.** The copy that a `reindex` fills is not held, since the job writes to it during the swap. Clients must not write to it by its own name until then.
