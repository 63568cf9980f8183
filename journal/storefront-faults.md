# The storefront's faults, on real processes

**The aim** was that each scenario of overload and outage passes three runs of three. **None has done so.** Every run kept every promise about the data and the answers.

"Own" is 12 cores of a machine whose other 20 were overloaded. "Shared" is 16 or 32 cores beside other work, at a load of 27 to 90. "Late" means that the generator broke
`generator_keeps_time`, so the run's times say little. The build is `9a93fea7` unless a row names another. Times are in ms, and bold marks a failed check.

| Scenario | Cores | Result |
|---|---|---|
| `cut-links.json` | Shared | Passed. Longest write 1,250, worst second of queries 1,816 |
| | Shared | Passed: 270 and 345 |
| `metadata-outage.json` | Shared, at a load of 80 | No query failed. Worst second of queries **3,688**, and of text **3,295** |
| | Shared | Passed: 252 and 624 |
| | Own, beside `lagging-copy.json` | Passed: 850 and 1,193 |
| `lagging-copy.json` | Shared, late | Caught up in 13 s. **37,599 entries paced, write p99 2,167, text 6,021** |
| | Own, beside `metadata-outage.json`, late | 9.6 s. **0.8% of queries failed, and 30,322 entries were paced.** The two clusters starved each other at the start, and pacing ended by about 40 s |
| `refresh-in-backlog.json` | Shared, late | Refreshes took up to 2,581, and slowed no query. **0.25% of queries failed** |
| | Shared | Passed: 1,200, with feeds at 17,200 writes a second |
| `query-overload.json` | Own | **47% of the best goodput.** That best was 1,930 a second, so the 2,400 offered were **not three times too many, and no refusal was measured.** Writes and the switch passed |
| The same at `c4527c60`, with more search workers | Own, late | **56%** of a best of 1,740, **with no refusal.** Write p99 **126**, where it was 44 |
| `catching-up.json`, `--scale 0.75` | Own, late | Caught up in 14 s. Longest write **4,143**, p99 **2,048** |
| The same, `--scale 0.5` with 1,024 shards | Own, late | 20 s. **1,690** and **1,022** |
| `worst-day.json` | Own | Longest writes **8,249**, 562, 596, **1,098**, **1,097** and **10,125**, and **1.06** attempts a write |
| `search-flood.json` at `c4527c60` | Own, late | **12% of queries failed,** some before the flood, and feeds were paced. Its six indexers do not fit these cores |

**A mild overload of queries was not refused.** In the first run the median search waited a second for 19 s. The fifth that failed probably met the generator's limit of 2,000 unanswered queries. [The queue stood in the client](search-window.md).

## On quiet cores, with the [limit on surges](surges.md)

"16" is half of a machine whose other half was overloaded.

| Scenario | Cores | Result |
|---|---|---|
| `feed-flood.json`, three runs | 32 | Prices 78, 82 and 81. Query p99 **3.7, 3.1 and 3.7 times the usual.** All else passed |
| `lagging-copy.json` | 16 | Passed. Nothing was paced, it caught up in 7.3 s, and write p99 was 19 |
| `refresh-in-backlog.json` | 16 | Passed. Refreshes took up to 2,138 |
| `catching-up.json` | 16 | Caught up in 20 s. Longest write **1,595**, p99 **686** |

`catching-up.json` took 10 cores before its readers began, and 13 or more with them. No thread of a service or of the store was saturated, and the generator ran up to 85 ms late, so the machine was probably full.
A share for reads would gain little there: to pass, they must go at four times the rate of writes, and they went at five. It has not been run on 32 cores, nor with 1,024 shards on quiet ones.

## A slow start for feeds, not kept

Each writer took 1,000 writes at once, and then 3,000 a second plus 1.3 times its recent rate. What a stall had kept back could follow at once. Only feeds were refused.
The code is in the commit "Bound how fast a writer's feeds may speed up", and the next takes it out.

| `feed-flood.json` | Cores | Feeds' writes a second | Price p99 | Query p99, times the usual | Text, worst second |
|---|---|---|---|---|---|
| Without | Shared | 6,700 | **6,165** | **210** | **8,073** |
| Without | Own, but other clusters strayed onto them; late | 1,100 | **12,780** | **9% failed** | **17,449** |
| With | Shared, at the same time as that; late | 1,400 | **4,452** | **3.9** | **9,437** |
| With | Own, with two small clusters astray | 7,000 | **1,237** | **16** | 3,025 |

No pair is a fair comparison. But in the last run a price still waited 2 s in the flood's third second, as it [did before](pacing-feeds.md), and over 100 ms in every later one.
So it was a wrong guess that a better start would be enough. A fixed first rate is also too much for a slow machine, and holds back a fast one.

## A limit outlasts its cause

In `worst-day.json` the cut-off writer cost 1.4 s, and the held takeover about 5 s. The waits of 8 and 10 s came afterwards, while entries were paced. From 30 to 37 s text showed within 0.8 s, so the indexers were keeping up,
and yet the p99 of writes rose to 6 s. The scenario's two hot shards begin at 30 s.

The likely cause is from reading, and is not shown. A window is sized from its own shard's rate, over the time that the whole copy is busy. On a copy that is always busy, a limited shard's estimate is just the rate that it was allowed.
So the window of a shard that turns hot hardly grows, and each refusal renews its limit. Model replicas have since shown it, and it is fixed as [hang-91](bugs/hang-91.md).

## When to leave a slow store

A brownout cost 1,004, 1,032 and 1,097 ms in three runs: the limit of 800, up to a tick of 50, and the rest presumably for the cut on busy cores.
A shorter limit makes more switches bounce. These are simulated switches, of 30 each, that fell back within 12 s.

| Limit | Store three times as slow as S3 | Four times |
|---|---|---|
| 800 | 0 | 5 |
| 750 (tried) | 0 | 10 |
| 700 | 1 | 20 |
| 650 | 2 | 29 |

With each link's commit delayed by 180 ms, three seeds of eight in `StallTest` waited about 1,030 ms before, and none waited a second with 750. **No real run has shown the gain.**
The brownout alone, at `--scale 0.5` on shared cores, cost **1,198**, **1,465** and 910 with it. Its cost was shown and its gain was not, so the limit is 800 again. The trial is fcffdd59.

## On 32 quiet cores

Three runs each, on a machine that ran nothing else. No promise was broken. [The manual](../docs/performance.md#overload-and-outages) has the latest figures.

- `worst-day.json` passed three of three at `1078be07`, where 0.4.0 passed two, and again at `712b055d`. So its misses above came with the lack of cores.
- `query-overload.json` and `catching-up.json` failed all three at `8f2ece77`. It was a wrong guess that `catching-up.json` only lacked cores: it used 8 of the 32.
- In an overload of queries, prices took seconds to show. The scenario does not check that.

`storefront-peak.json`'s load at 100,000 writes and 2,500 queries a second failed every run, and the generator ran late in each. The first two builds ran in turn. Times are in ms.

| Build | Acknowledgement p99 on brokers | Query p99 | Entries paced, thousands |
|---|---|---|---|
| `6f1855d9` | 1,993, 56, 83 | 497, 400, 565 | 728, 104, 1,398 |
| `2984f420`: more search workers, and hang-91's fix | 59, 86, 100 | 444, 703, 685 | 22, 162, 296 |
| `5c5c28e1`: a first [limit on surges](surges.md), and a busier host | 361, 35,815, 158 | Infinite, infinite, 654 | 1,612, 3,988, 607 |

Once the last build fell behind, a write took 5 to 15 attempts. From reading, each paced queue of the Java client resends every 100 ms, however long it has been refused. That is untested, and unchanged.
