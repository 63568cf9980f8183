# hang-202: resends multiplied an overload

**Fixed** in 0.6.0, as far as the resends and small writes go. The two causes of [the refused searches](#what-stayed-open) were fixed in 0.7.0, by [one pool](../one-pool-one-score.md) and [one credit](../feed-credit.md). **Found by** a model, on real processes. In three runs of `storefront-half.json` the worst shard's p99 across its switch was 31, 71 and 44 s, where `2984f420` had 20, 18 and 5.7 s.

| Cause | Fix |
|---|---|
| A paced queue sent its entry again every 100 ms, and after one success its whole backlog | It asks for a turn, which carries no writes, and sends only what it has a turn for. The same for a writer's full memory |
| After any other refusal or a timeout, every producer resent by its own backoff, which may be none | From the second failure, a client's queues of one shard take turns |
| A Java feed over many shards has entries of one write, so it passed for a till and took their allowance | An append says whether it is from feeds. Small changes go first in the client's window, the writer's memory and the pacing |
| Each shard's window followed the rate that it had been given, so some dwindled and a hot one did not grow | A partition's shards share their room, and every other turn goes to the oldest writes. The windows are 0.6 s of applying and 2.5 s of indexing. [hang-660](hang-660.md) is what is left |
| A flood on a busy partition met no surge limit, which `SurgeQueueTest`'s restored loads showed | It meets it after a credit of 8 s of the usual load |

**Cost.** `Append` has two more fields, so a Java client must be of this release. A paced write takes another round trip, and a resend may wait up to 5 s for others'. In a flood, text can be 2.5 s behind where it was about 1 s.

## Measured

A quarter of the scenario's load on 64 shards and two indexers, on 8 cores of an overloaded machine. A row is one run. Times are in seconds, and in most runs with the short ramp the generator ran late.

| Ramp | Build | Attempts for a write | Tills' p99 | Feeds' p99 | Worst shard, there and back | Failed queries |
|---|---|---|---|---|---|---|
| 12 s | `2984f420` | 1.0 | 0.3 | 0.3 | 0.8, 0.3 | 0 |
| | | 5.8 | 8.8 | 22 | 34, 19 | 0.7% |
| | | 4.1 | 2.8 | 13 | 21, 16 | 1.0% |
| | `b97467de`, before the fix | 12 | 20 | 30 | 38, 22 | 0.3% |
| | Turns alone | 1.02 | 5.5 | 50 | 40, 24 | 2.7% |
| | Also the shared room | 1.00 | 0.4 | 24 | 28, 21 | **8.1%** |
| | The same, with 0.4 s of applying | 1.00 | 0.3 | 22 | 24, 20 | **3.3%** |
| | All, with [hang-661](hang-661.md) | 1.00 | 0.4 | 28 | 32, 22 | **7.3%** |
| 24 s | All | 1.00 | 0.3 | 8.4 | 8.0, 11 | 0 |
| | | 1.00 | 0.4 | 0.4 | 0.7, 0.3 | 0 |
| | `2984f420` | 1.7 | 0.6 | 5.0 | 5.8, 12 | 1.0% |
| | | 1.00 | 0.3 | 0.3 | 0.7, 0.3 | 0 |

In one run of `feed-flood.json` on those cores no query failed, and nothing was paced from 10 s after its end. **Prices took 135 ms at p99,** where 100 is its limit.

**Not shown.** That the feeds' waits and the failed queries are back to those of `2984f420`. With the short ramp, more queries failed after the fix than in the one run before it, and why is not known.

**The bisection failed,** since `2984f420` itself held or collapsed from run to run. Its nodes take about 0.5 cores less. In two late runs the object logs took several times their usual CPU during the short ramp, in one of them mostly in the store's client.

## Wrong guesses

- That ending the resends would end the long waits. With turns alone they were no shorter.
- That a feed is back within 0.5 s. One over HTTP rests for longer, so the limit ended and it flooded the shard anew. A wait in vain now keeps the limit for 2 s.

**Tests.** These fail without the fix: all of `ResendStormTest`, `FeedPacingTest.theResendsOfPacedProducersDoNotMultiplyTheLoad` and `tillsPassFeedsOfSmallEntriesAndAllIsNormalSoonAfterwards`, and two of `SurgeQueueTest`'s heavy loads.
The shared room and the turns for a writer's memory have no test of their own.

## The whole scenario

`storefront-half.json` ran three times on 32 cores of its own, in turn with `2984f420`. One run of the old build was starved by its host, and is left out. Every switch finished.

| | `2984f420` | `3b05315e` |
|---|---|---|
| Attempts for a write | 1.43, 1.45 | 1.01, 1.05, 1.02 |
| Tills' p99, s | 7.8, 10.1 | 0.4, 3.2, 2.0 |
| Feeds' p99, s | 9.7, 10.2 | 3.9, 10.5, 5.8 |
| The slowest answer, s | 3.0, 3.0 | 1.8, 2.1, 2.0 |
| The worst shard's p99 on the way there, s | 0.7, 0.9 | **3.8, 15.6, 8.7** |
| The same on the way back | 10.3, 10.8 | 4.7, 10.9, 9.8 |
| Failed queries, % | 1.6, 1.8 | **5.6, 5.9, 7.4** |

So the storm has ended, but the first switch's waits and the failed queries are still worse than they were.

## What stayed open

A model traced the failed queries on a small copy of the scenario: 24 shards, one writer, two indexers, 8,500 writes and 400 queries a second for 50 s. It ran on three cores of an overloaded machine, in a build that printed why each query failed. **The trace was not repeated on 32 cores.**

In two runs, four fifths of the failures were searches refused because "the indexers have no time". The rest were reads that the gateway refused for its own loop.

1. Pacing follows the faster of two copies, and gives feeds all of its speed. So the other cannot make up a lag while the overload lasts, and past 3 s it takes no searches.
2. The faster copy then has both loads, its queue stands, and gateways refuse. So it was in 529 of 568 samples of a gateway that saw an overload.
3. A token whose queue stands gets half of the ordinary workers at most ([hang-661](hang-661.md)), which can keep it standing. In the simulated tier, with background workers at a third of the speed, 23% of a load that had been served in full was still refused 10 to 15 s after a slow spell of 2 s.

| Tried, and not kept | Failed queries, % | Feeds' p99, s |
|---|---|---|
| No change | 2.3, 9.8 | 16, 17 |
| A window of 1.5 s of indexing | 12.1 | 20 |
| The windows of `2984f420`, 0.1 s and 1 s | 11.7 | 32 |
| Pacing by the slower copy, with 1.5 s of indexing | 14.7 | 34 |
| An overloaded token keeps the ordinary workers | 7.5, 11.6 | 23, 29 |

Each figure is one run, and the noise would hide a modest gain. The last two rows also have a price: one slow copy would slow every feed, and writes would no longer go before a flood of searches.
Sending searches to the lagging copy was not tried, since its answers can be minutes old.

**Tests,** which both pass now:

| Test | It passes if |
|---|---|
| `FeedPacingTest.bothOfTwoEqualCopiesTakeSearchesAgainWhileAFloodIsPaced` | Pacing follows the slower copy |
| `SearchTrafficTest.aLoadThatFullCoresHaveServedIsServedAgainAfterASlowSpell` | A starved token may use every ordinary worker |

**Not explained:** why `2984f420` did better, since it too paced by the faster copy and lowered an overloaded token's priority. No test shows the feeds' longer waits either. These changes since then are suspects from reading, and none was timed alone:

- `89de050a` gives each of the scenario's indexers 6 ordinary search workers, where it had 16. That acts only above 8 cores, so no small run sees it.
- Since `4ecfcb9f` the Java client has a budget for repeating refused reads. It used to try three nodes for each.
- Since `76682c3c` an overloaded gateway refuses after 20 ms of a turn, not 50.
- Replicas [analyse each document twice](../counting-analysis.md), so they may fall behind, and pace the feeds, before the first switch.

## The search workers, timed

`storefront-half.json` ran three times on 32 quiet cores, in this order: `2984f420`, `a982716c`, and `a982716c` with `SHARDLOG_INDEXER_OPTS=-XX:ActiveProcessorCount=32`, which undoes what `89de050a` did to a local cluster's workers.
The host took CPU from the first of the new runs. The generator ran late in those, and in all of the old ones. Every switch finished.

| | `2984f420` | `a982716c` | With workers for all cores |
|---|---|---|---|
| Failed queries, % | 0.1, 2.1, 3.0 | 25.6, 3.8, 3.1 | 14.0, 1.8, 0.9 |
| Worst shard's p99 to objects, s | 3.4, 1.6, 0.5 | 35.7, 10.5, 3.3 | 56.5, 12.3, 0.8 |
| The same, back, s | Not measured, 22.9, 16.4 | Not measured, 1.6, 2.0 | 37.3, 12.2, 0.5 |
| All writes' p99, s | 9.1, 13.5, 12.8 | 20.8, 6.8, 1.9 | 42.6, 8.7, 1.5 |
| Tills' p99, s | | 3.7, 3.1, 1.1 | 2.7, 0.7, 1.0 |
| Feeds' p99, s | | 21.8, 7.0, 2.1 | 43.5, 9.0, 1.6 |
| Slowest answer, s | | 2.8, 2.2, 1.9 | 2.9, 1.8, 2.0 |
| Attempts for a write | 1.13, 1.91, 1.84 | 1.03, 1.05, 1.01 | 1.06, 1.01, 1.00 |

More workers halved the failed queries in each pair, so that commit is a likely cause of those. The waits got no better, and that commit had ended [pauses in an overload of searches](../search-window.md), which were not timed again. So it stays.
The nodes also need 12% more CPU than those of 0.5.0 at half this load, which probably starts the overload sooner.

## What its test still shows

A second reader, a model, noted that `aLoadThatFullCoresHaveServedIsServedAgainAfterASlowSpell` slows only workers of the lowest priority, which searches no longer use. So it now shows only that searches are not lowered in an overload.
Searches always have a quarter of applying's weight, and no test models that. The evidence for it is [the whole cluster's runs](../peak-budget.md).
