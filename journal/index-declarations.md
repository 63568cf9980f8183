# Settings, analysers and dynamic rules that a replay can repeat

## The problem

No shop could move in: even `number_of_shards` was refused, and there were two analysers. But a replica judges a write by whichever version of the
mapping it has, and a replay by the last. So nothing that is declared later may change what became of an earlier write.

## Closed objects

With `"dynamic": false`, one replica ignores `{"n": "many"}`. If `n` is then declared a `long`, a replay rejects the document.

| Option | Outcome |
|---|---|
| Record each ignored path as a field, at its first sight | Repeatable, but unbounded keys reach the limit of 10,000 fields, and those are the reason to use the option. Not built |
| Give a declaration a position in every shard, as a deletion has | Everything would work. It needs a new record, and every shard's writer for each `PUT _mapping`. Not built; it is the way to lift the limit |
| **A closed object never gets another field** | Chosen. Adding one is refused, with the advice to load a new index |

A first guess was that closing an open index is always safe, since a write with an unmapped field waits. It is not: some such writes are rejected at once,
such as `{"x": [1, {}]}`, and a later `"dynamic": false` would accept them. So whatever starts to ignore values after its index was created is marked *late*, and
a document that it touches must also pass as if nothing were mapped. Templates only rewrite what is proposed, and never whether a walk throws.
`DeclarationsTest` replays 3,000 random histories of writes and declarations. It missed one case, which reading the code found: a write that was rejected
because the cluster had no room for its field was accepted by a replay under a later `"dynamic": false`. The metadata now records when that began.

## Analysers

| Question | Options | Choice |
|---|---|---|
| What builds the chain | `CustomAnalyzer` takes only factories by name, with string options. It cannot be given `token_chars`, synonyms that are read through the filters before them, or a bound after each step | A short `Analyzer` of our own over Lucene's filters and factories |
| Who checks a definition | Gateways have no Lucene, and a second checker would drift | An indexer builds it before the commit |
| Patterns | Java's engine backtracks, and overflows its stack at a depth that depends on the JIT, so replicas could differ | RE2/J, without lookaround |
| How a search names its analyser | A name needs the indexer to have the same settings. The recipe may hold a megabyte of synonyms | Up to 1,024 characters travel with the search. For a longer one the indexer parses the query again, and refuses while its mapping is older |
| Too many n-grams | Cutting them off loses matches in silence | A bound from the recipe and the texts' lengths rejects the document. Only what that cannot foresee, from synonyms and replacements, is cut off |

The first run of 1,513 generated requests beside OpenSearch 3.5 differed in 24, all on synonyms of several words. The guess that a phrase over a graph is always made of spans was
wrong: with slop it is one phrase for each path. Asking OpenSearch also showed that `default_search` beats a field's `analyzer`, and that `scaled_float` rounds the bounds of a range.
