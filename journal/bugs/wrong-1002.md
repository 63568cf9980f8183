# wrong-1002: a search got 500 if its analyser dropped every part of a word

**Fixed. Found by** a tester, a model, from public bug reports.

**How it showed.** `A4 paper`, through `word_delimiter_graph` with `preserve_original` and then `length`, got a 500.

**Cause.** The dropped parts leave a hole in the graph of words. Lucene makes a query of no terms from it, and `GraphTranslator` asked for the commonest of them. Phrases failed alike when they were scored.

**Fix.** Such a stretch matches nothing, as in OpenSearch. So there too, `A4 paper` with `and` does not find itself.

Random queries of nine kinds went through 35 chains of graph filters and dropping filters, to both servers. Before the fix 87 of 1,597 got a 500, and after it none of 2,241. In the two runs the hits of three differed, each through `word_delimiter_graph` and `length`: two phrases, and a `query_string` whose last prefix OpenSearch did not find. A tester, a model, got 7 more in 2,117 such queries, and traced them with OpenSearch's `_validate/query`. All are its faults, so shardlog keeps its answers and the manual lists them.

| Query | What OpenSearch does |
|---|---|
| The phrase `x wi-fi`, whose `x` is dropped | It keeps the leading gap, and so misses a text that starts with `wi-fi`. With slop, or for `x wifi`, it does not |
| The phrase `wifi u A4` | It loses the gap, as in [wrong-275](wrong-275.md), and finds `wifi A4` |
| The `query_string` `a-4 desk usa*` | The first two words give an empty query, which then stands for the whole. With `usa*` first, or with a second prefix, it finds what shardlog does |

**Test.** `OddOptionsTest`.
