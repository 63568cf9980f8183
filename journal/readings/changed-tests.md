# The changed tests of 0.5.0

A model that wrote none of them read every change to an existing test, checker or scenario since `003e7f87`. No file of `scenarios` changed.
Changes that only add cases, or follow a signature, are left out. The verdicts are from reading, and no guard was removed to confirm them. The cases that were added have been run.

## Those that had lost a check

| Test | Change | Verdict |
|---|---|---|
| `StoreMemoryTest.theRowsOfAJoinedPartition` | Notes of 300 characters for 500 | The checks were the same, on a lighter load. With 500, a half holds 211,588 bytes of a budget of 200,000, since rows weigh more and no job runs. That is within the quarter that the class allows elsewhere. **Both sizes now run**, with the same bound on the joined copy |
| `SearchWorkersTest.onlyTheBackgroundWorkersRunWhileIndexingIsBehind` | Deleted with its rule | Right, but no other test of the class counted the background workers. **A new one** has 4 searches take ordinary workers, and 8 that have waited the background ones |
| `CutHealthTest` | The cut includes the coordinator | Right, since that is now a detour. The former cut had no test left. **It is back**, and health must not be red |
| `UnheardDeletionTest` | The same, in three cases | Right. **The former cut is back** for a deletion and a swap: the change is stored, and every later write is kept |
| `RecoverablePointTest.writesOnObjectsNeedNoSnapshot` | It turns `archive` on | The default had lost its test. **It now runs both ways** |

## Those that were left as they are

| Test | Change | Verdict |
|---|---|---|
| `StaleAnswersTest` | The cut includes the coordinator | As strict. `LinkTrial` covers reads by a detour |
| `FeedReaderTest.aReaderMayLag...` | A retention of 2 minutes for 40 s, and steps of a fortieth of it | As strict: three retentions pass, and the positions are the same. Shorter retentions keep no bases, as the manual says |
| `HttpApiTest`, three cases of hedging | They find out which node the client chose | As strict, and the first is stricter: a probe can no longer wake the stalled node. As before, the second sets no lower bound on the requests to the slow node |
| `FreshnessTest`, the early answer | The claimed tail lacks the last write | As strict. Every get now asks early, and without the short claim its first answer would not be stale |
| `GapWatch` | A gap wholly below an earlier head needs no acceptance | Looser, and right: cleanup had taken those positions. The head is noted after the check, so a rebuild cannot excuse its own gap |
| `ChainWatch`, `History` | After a recovery, a segment may pass from brokers to the spare packs | Looser by that case alone. `GapWatch` also checks that no gap takes a write of those packs |
| The seeds with disasters | The even ones turn `archive` on | Each kind of disaster runs both ways, but the default has half of its former seeds |
| `ApiClients.audit`, `IndexModel` | A repeated drop changes nothing, and after a recovery counts once | Looser, and right by the manual. With no recovery every drop still counts |
| The judge's `check_chains` | An order counts as stored if its version is greater than its condition, not merely different | Right: a stored order always gets a greater one |
| `ReplicaMoverTest`, the width | Both rates times 0.6 | As strict. A partition's rate went from 50,000 to 30,000 |
| `RecipesTest`, the growing text | One character gives no word | Right by the limit on the work of analysing. A long text keeps the old check |
| `RunTest`, the retail catalog | 60 searches for 64 | As strict: five kinds share a sample of 64. It also runs with variants |
| `ClusterRecoveryTest`, `BucketMoveTest` | Four known bugs became plain tests, two of them in `OldBrokerDisksTest`. One recovery no longer accepts a loss | As strict or stricter |
| `RecoverTest`, `StockClientsTest` | Split into several classes | Every case is kept |
| `ShardPaceTest` | A flood is limited in a third of a second, for a half | Stricter |
| `LateRequestsTest` | `_export` is no order, and named producers' routes are | Stricter. An export changes nothing |
| `RequestsTest`, `RoutingTest`, `CarelessInputTest`, `JvmOptionsTest`, `SettingsTest`, `ScenarioFileTest` | Other examples of what is refused, and new values | As strict |
| `RaceCourse` | A bulk is resent after a 429 | It is a benchmark, and does so for both servers. The resends have no bound |

## A flaky test

`SkewedStoreTest` failed once on busy cores: its first call was not refused. The JVM's other classes were the first suspect, since the SDK passes a correction of the clock on to later clients.
The cause was in the test. A new `S3Bucket` sends a GET to warm up, and if that was refused first, the SDK had corrected its clock before the test's call was signed. A pause of 8 s before that call failed both cases.
The store's stand-in now lets the warm-up pass unchecked, and the test also counts exactly one refusal. It passes with that pause and without.
