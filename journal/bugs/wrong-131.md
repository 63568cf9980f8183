# wrong-131: highlights are wrong with a synonym of several words

**Found by** a model that sent shops' requests to a cluster and to OpenSearch. With the synonyms `tv, flat screen`, a `match` for `tv` marked every lone `flat`, and a `match_phrase_prefix` for `red tv` marked nothing in `red TV`.
The hits were right. No release had it.

**Cause.** `SoughtWords` took the analyser's words as a list, where the search takes them as a graph.

**Fix.** It follows the same `WordGraph`, and seeks each path as a phrase.

**Tests.** `SynonymsTest.theWordsOfALongerSynonymAreHighlightedOnlyTogether`, and `ranking.txt`.
