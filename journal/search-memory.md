# Bounding searches while they are built

**Problem.** Limits counted buckets, or bytes once an answer existed, and each search alone. 60,000 empty buckets with 100 `stats` each exhausted a
4 GiB heap at the gateway. A page was held as the indexer's answer, as strings, and twice more as the reply.

| Option | Verdict |
|---|---|
| More fixed limits, such as metrics times buckets | No. Long keys, sources and automata each escape them, and they ignore the heap and other searches |
| Reserve the worst case before a search starts | No. It is 64 MiB for each set of replicas, so a few searches would fill a node |
| Wait for room | No. Two searches that each hold half would wait for each other |
| **Count while building, in one pool for the node, and fail** | Chosen. A failed search frees its part at once |

A gateway can count an answer only once it has been decoded, so it also tells each indexer how much it may send. Sources are now spliced into
the reply as bytes, which makes a page cost twice its size. The sizes of objects are estimates from their layouts, and were not measured.

A search had also turned every `IllegalArgumentException` into a 400, which hid that aggregations failed on an indexer with no document. Now only
Lucene's named limits are the caller's fault, and boosts are checked before Lucene sees them.

On real nodes with heaps of 256 and 320 MiB, 48 clients sent 400 large pages, multi-gets, multi-searches and aggregations over documents of
100 KB. No node stopped; 108 got a 200, 284 a 429 and 8 a 503.
