# Reading: ties and the memory of searches

**Read.** `TieComparator`, `TieSkipping`, `TieHashes`, `HitFinder`, `Sorts`, `SearchMemory` and `Budget`, and the reservations in `Searches`,
`Searching` and `GetEndpoints`.

**Found.** No wrong answer and no leak. What was slow is in [tied hits](../tied-hits.md).

`GeneratedOrderTest` compares 800 generated searches with a plain sort: thousands of ties, several segments, updates, deletes, missing and
repeated values, `search_after`, and several limits of counting. It passed at once. It fails on both seeds when `TieSkipping` keeps its old
iterator of low hashes, which was the first version's bug, and fails when tied hits get a wrong score.

| Changed test | Judgement |
|---|---|
| `SearchingTest` expects the exact order of ties | Stricter on order. It no longer checks that the first ties lie on different shards, which is now only likely |
| The differential tests' edges are exact in binary | Sound, since we differ from OpenSearch there on purpose. `FacetEdgesTest` asserts decimal edges against the filters |

**Left.**
- A sort by several fields visits every hit that ties on the first. The generated test has no such sort, and no mixed numbers.
- The hashes, 4 bytes a document, are outside `SearchMemory`. After a restart, the first search still reads every segment's keys.
- The warm-up has no rejected write, so the first real one loads and compiles that code.
- The differential test of mappings turns `float` into `double` on both sides, so it would miss a declared `float` that was shown as a `double`.
