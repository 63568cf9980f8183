# Reading live columns, the one pass, and a search's rounds

Read line by line: packages `index.columns` and `index.matching`; `TopHits`, the levels, `Sweep`, `Translator`, `TermCounter`, `LiveCounts` and `Aggregator`;
`Rounds`, `ReplicaSelector`, `ReplicaLoad`, `SearchWorkers`, `SearchQueue`, `ReadAdmission` and `HttpApi.attempt`.

## Found and mended

Each test was seen to fail without its fix.

| Fault | Mend | Test |
|---|---|---|
| **A fuzzy search on a keyword missed hits**: 106 for 115. A spelling counted only if its frequency was above zero, which is an estimate once over 2,048 documents of a segment have changed | `Spellings` looks for a live document. My first mend looked only when the estimate was zero. The test then found 178 for 182, since spellings that nobody had took up the expansions | `FuzzySearchTest` |
| Each fuzzy word copied a changed keyword's whole column, outside any budget | Only the added terms are tried | The same, for the answers |
| **The cache did not count its keys.** A term of 32,766 characters counted 320 bytes in each segment, so searches for long terms could fill the heap | The key counts | `SegmentCacheTest` |
| **A search failed after 10 s if replicas moved between its rounds.** A later round took the newest layout for the one it had been planned by. It also failed if the old replicas were silent | Every round has the plan's layout, and giving up looks at it too | `JoiningTest` |
| A hedged get of a missing document waited for the slow node, for up to 30 s | Not found is an answer | `HttpApiTest` |
| A phrase keeps up to 1 MiB of scores, and a query may have 512, in no budget | They are borrowed | `GeneratedSearchTest` |
| A lane kept the windows of its deepest query for good: by estimate, 35 MB | It keeps about 8 MiB | `WindowTest` |

The refusal for overload blamed "this token", also where it is the only one, or the indexer had stalled. The queue is the token's, so it still names the token, and now says what helps.

## Found sound

- **The undo.** The writer stores the link, fences stores, and then stores cells. A reader loads cells, fences loads, and then loads the link. That pair of fences is enough on ARM too.
  A racing read gives nonsense only for documents that the patch replaces, and lengths from the pool are clamped. Bounds only widen. This is by reasoning: nothing was run on ARM.
- **Fetched sources.** A hit's sequence number is its view's, and any later write changes the one that a get returns. Every share ends by being whole or having its sources.
- The bounds of `MaxScoreFilter` and `Peaks`, and the cuts of `TopHits`.

## Changed tests

`SharedSearchTest` was deleted. `GeneratedSearchTest` covers threads more strictly, except for fuzzy words, which `FuzzySearchTest` now does. `SearchMemoryTest` and `GatewayFuzzTest` are as strict as before.
`SearchWorkersTest` follows the new rule for lanes, with an exact count. The tests of the cache and of `NormsOnceCodec` fail with the clock's mark ignored, and with a neighbour's norm.

## Left

- Columns that change are in no budget. They grow with the data and the fields that change, and not with requests. Windows in use, and postings that a search holds after their eviction, are not counted either.
- A lone range, count or sort on a changing field is still [slower](../one-pass.md) than with points. An index of current values would need its own record of later changes.
- A search whose old replicas are all silent is planned again only after its 10 s.
- If a stalled node wakes and refuses for good while a hedge is under way, the client reports the refusal.
