# The storefront at full size

**Question.** One machine holds a quarter of `storefront.json`, and [three copies of a partition](one-partition-on-machines.md) hold half of their share of the peak's searches. Do six copies of 13 partitions, on 468 cores, hold `storefront-peak.json`?
If not, what load do they hold, and where do the cores go? One machine cannot say what a search of 13 partitions costs 40 gateways, or what 78 readers cost the log.

**Second question.** At the load that it holds, what do a killed, a cold and a frozen indexer, a cut link between two zones, and a lost zone cost, when packets are really dropped between real machines?

**Third question.** With more search workers, and patience while they are cold, does the scenario hold as it is written?

**Answer: no.** It takes all the writes and 98% of the queries, and misses every goal for waits. With half of the queries it refuses none, after its first two seconds.

## Method

Each run had new virtual machines (AMD EPYC), with TLS and the default layout of 13 by 6. Their tunnels have a round trip of at least 2 ms, and use the machines' own cores. The writers were the gateways, and 16 more machines ran a generator each.

| | Run 1 (`e5f7be29`, or nearly) | Run 2 (`6f1855d9`) | Run 3 (`c4527c60`) |
|---|---|---|---|
| Load | 190 s, with the queries in steps | 200 s at 12,500 queries a second, with faults | As written |
| Indexers' machines, and cores of each | 78 of 6 | 78 of 6 | 78 of 6 |
| 40 writers | 20 of 7 | 40 of 3 | 20 of 7 |
| 12 brokers, the metadata and the coordinators | 58 cores | 53 | 53 |
| Stores, each with an object-log service | 9 of 6 | 18 of 4 | 14 of 4 |
| Cores that the hosts stole, on average | 61 | 61 | 27 |
| Writes checked, with the preload | 92.6 million | 96.5 million | 128.6 million, by 15 generators |

No run broke a promise. Nine stores' disks were nearly full after run 1, so the later runs had more than the scenario's nine.

## Run 1: what it holds

All at 400,000 writes a second. A range covers the seconds' p99s, in ms.

| Queries a second | Backend | Query p99 | Acknowledgement p99 | Searches refused |
|---|---|---|---|---|
| 12,500 | Brokers | 125 to 192 | 52 to 170 | None seen |
| 12,500 | Objects | 113 to 157 | 294 to 772 | None seen |
| 18,750 | Brokers | 175 to 305 | 74 to 223 | In 2 seconds of 20, which that range omits |
| 18,750 | Objects | 236 and more | 466 to 820 | In most seconds |
| 25,000 | Both | Mostly infinite | 127 to 862 | Up to 8% of the queries |

"None seen" means that no kind of search lost 1% in any second. The first two seconds refused searches at 5,000 a second.
The switch to objects took 1.8 s. The switch back took 10.7 s at the full load, and a write waited 6.2 s. Two writers lost their shards then, and hosts were stealing 1.6 and 2 cores of their machines.

## Run 2: faults

| Fault | Queries | Writes |
|---|---|---|
| An indexer is killed, and starts again 7 s later | The worst second's p99 was 340 ms, against up to 266 just before | Unchanged |
| An indexer is frozen for 8 s | 185 ms | Unchanged |
| The link between two zones is cut for 12 s | 1.6 s, and usual again after 6 s | The longest took 3.1 s, against a goal of 2 |
| A zone is cut off for 15 s | **Over 1% failed in every second** | The longest took 2.4 s |
| It returns | **Over 1% failed for 15 s more** | 4.4 s at first. Then pacing held some for **13 s**: [hang-91](bugs/hang-91.md) |

The first three lost under 1% of the queries in each second; the report does not show smaller losses. A third of the clients knew only their own zone's gateways, which would explain about 60% of the run's failures.
The stores and object-log services were never cut off. At the later switch, half of the writers fell back from objects for 6 to 20 s, perhaps because those services were cold.

## Run 3: as written

One generator's results were copied before it had finished writing them, so its sixteenth has no verdict, and whether feeds were paced is not known. Ranges cover the other 15. Times are in ms.

| | Limit | Result |
|---|---|---|
| Failed queries | None | **2.0 to 2.2%**, so their p99 is infinite. That of gets was 303 to 379 |
| Acknowledgement p99 on brokers; on objects | 25; 300 | **182 to 380; 1,040 to 1,517** |
| Worst shard's p99 across the switch there; back | 300 | **1,298; 2,260** |
| Longest wait | 1,000 | **6,386** |
| Until a price shows, p99 | 100 | **295 to 1,695** |
| Until text shows, worst second | 1,500 | **1,686 to 5,427** |
| Attempts a write | 1.01 | 1.001 to **1.016** |

The switches took 10.0 and 6.2 s.

| Cores, from 30 s on | In all | Of which |
|---|---|---|
| Indexers | 301 | Searching 198, the event loop 37, applying 32, inverting 11, merging 8 |
| Writers | 41 | Gateways 24, the log 13 |
| Brokers; object logs; stores | 7; 5; 7 | |
| Generators | 38 | |
| The machines' own, mostly their tunnels | About 120 | |

## What we learned

- **A search costs each partition 1.0 ms,** against a budget of 0.65. Facets are a third of that, and [the rest is flat](search-cost.md).
- More workers may be why refusals fell from run 1's, but the hosts also stole less. The writes' waits were worse, so the change has not been shown to help by itself.
- **It was a wrong guess that idle cores would mean short waits.** At half of the queries over 40% of all cores were idle, and a get's p99 was still 100 ms. At any time some machines had lost a third of their cores or more to their hosts, and a search waits for the slowest of 13, in up to three rounds.
  That is the likely cause, but no run on quiet hosts has shown it.
- Snapshots put as many bytes into the stores as the log has, with the scenario's retention of a minute. A write's median on objects moved between 150 and 600 ms, and the stores are the first suspect.
- Next to try: statistics that are kept between searches, which would spare a round; hedges that follow a quantile of the waits; and a warm-up for object-log services.
