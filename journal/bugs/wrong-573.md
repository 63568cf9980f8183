# wrong-573: a phrase of one word found nothing in _index_prefix

**Fixed** in 0.6.0. **Found by** a tester, a model, beside OpenSearch 3.5, in about 30 of 600 generated queries.

**Cause.** The phrase was cut into shingles, and one word makes none. OpenSearch cuts a phrase for this multi-field into plain words. It seeks one word as a term, and refuses several, or a phrase prefix. The first guess, `ShinglePhrase.of`, was never reached.

**Fix.** `MatchPhrase` takes the analyser of the parent field. What OpenSearch refuses is refused by name, or finds nothing in that multi-field if the query is lenient.

**Test.** `PairedFeaturesTest.theStartsOfShinglesTakeOnlyAPhraseOfOneWord`, and `typing.txt` beside OpenSearch.

**Cost.** A phrase of several words or a phrase prefix in `_index_prefix` now gets 400; search the parent field. `MatchPhrase` carries `lenient` on the wire.

**The error's type** was `illegal_argument_exception` at first, since a failure's label does not cross the network, and six requests were taken out of `typing.txt` for that. `Searching` now gives every search that an indexer refuses the type `search_phase_execution_exception`, as OpenSearch does for a shard. The six are back.
