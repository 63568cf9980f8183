# hang-304: a costly index does not fall behind alone

**Open in part;** the end says which. **Found by** a tester, a model, who tried the fix of [hang-200](hang-200.md) with one `_append` of 14 MB of costly documents.

## Fixed

A shop with 600 KB of synonyms got 500 for two of its first three writes. Building its analyser counted as excess, so it was costly too, and waited for the other's whole backlog.
`Congestion` now leaves out what an index's first such write in a backlog spends on building. Later ones count, since analysers that do not fit the cache are a real cost.
`CostlyTenantTest.buildingItsAnalyserOnceMakesNoIndexCostly` fails without that, and the tester's three writes got 201. It costs one more build before such an index is skipped.

A replica then learned to say how far it has come for each index (`Frontier`):

| For another index | Cause | Fix |
|---|---|---|
| `_refresh` got 503, and `refresh=true` 500 | A refresh and a search's floors named no index | Both do. A refresh through an alias binds what the alias has stood for, where it bound every index |
| `max_staleness=0` could get 503 | A search waited for any index's pending text | The store keeps the first pending position of each index |
| `/_log/rejections` got 503 | An early write's rejection goes on record only in its turn | Those that wait are listed too |
| Exports waited | The store is at no one position | An index with no skipped write is at the frontier |
| A deleted index's name could not be used again | A drop never overtook | It overtakes other indexes. Its rejections are forgotten in its turn, since they share pages |
| A change of its mapping got 503 | It waited for every write | It waits for its own index's. That showed [loss-695](loss-695.md) |

**Tests.** Those of `CostlyTenantTest` that ask to pass the backlog. Four could not pass as they were first written. Three bounded the work at 50 of the backlog's 2,000 documents, but work takes no simulated time, so one pause
of a replica's caller covered more. They now allow 100, and the request may no longer be repeated. The fourth asked for a fresh search before the log could have been read.

**Cost,** unmeasured. One lookup for each pending document, and a copy of the positions of each index with pending text in each round.

### Other indexes' feeds

Writers paced every feed by the shard's position, which stays at the first skipped write, so a `_bulk` to another index got 429.
A copy now also reports how far it has come without the skipped indexes, and names them. The partition's `FeedCredit` follows that. A second one, of the same class, follows the position, and exists only while some index is skipped.
Only entries that write to such an index need it, and their producers wait in a line of their own. It replaces nothing, and adds no rule of control: without skipped writes all is as before.

The position also passes the other indexes' writes, so its speed includes them. They therefore use the second credit up too, though they never wait for it. Otherwise the costly feed would get their rate, and its backlog would have no bound.

**Cost.** Beside a heavy feed to another index, the costly one may get no turn until its backlog is gone, and for up to 10 s more. It works between nodes of level 6, and for up to 32 skipped indexes of a partition.

**Test.** `CostlyFeedTest`, in the simulator. On real processes, a feed sent documents of 50,000 synonyms while bulks of 500 went to another index for 35 s, once with each build.
Before, all five bulks had items refused with 429, and the slowest took 8.1 s. Now all 98 succeeded within 0.8 s, and the costly feed was still paced.

## Open

| For another index | Cause | What a fix needs |
|---|---|---|
| Snapshots, cleanup, digests and the feed of changes wait | The store is at no one position | Checkpoints that record what was skipped |
| A new field waits behind a patch that does not fit | [hang-2610](hang-2610.md) | Claims by index |
| A refresh waits once 32 indexes have floors beyond the backlog | The oldest floors are merged into those that bind every index | Floors for every index |

`CostlyTenantTest.soDoesASnapshot` is expected to fail. The refresh has no test.
