# Where the time goes at full size

**Question.** Searching and applying have been rebuilt since [the last run at full size](full-size.md), which had 468 cores of indexers and no witnesses. Does `storefront-peak.json` now hold on at most 400?
Where does the time go in each phase, and why are the last machines last? One machine cannot say what 40 writers cost the metadata, what a search of 13 partitions waits for, or what crosses zones.

**Second question.** At that load, what do a writer that dies in mid-switch, an indexer that loses its disk, and a lost zone cost?

**Third question.** With that run's fixes, one writer on each machine and three copies on larger indexers, what load does the full size hold, and where do its cores go? One machine has no fan-out to 16 partitions, and no 40 writers. Then, with machines of their own for uploaders, does the scenario hold as written, and what do the three faults cost at a load that holds?

**Answer to the first two: no, and it is worse than that run, on worse hosts.** It took the writes, failed 43% of the queries, and missed every check, while a third of the cores were idle. The machines mostly waited for their slowest peers.
The faults then ended in [an outage of the metadata](bugs/hang-1450.md) that did not heal. No write was lost, doubled or reordered among the 171 million that could be checked.

## Method

One run of `1d63a3a5`, on 152 virtual machines (AMD EPYC, 752 cores), with TLS, fixed heaps and the default layout of 13 partitions by 6. Tunnels joined them, with a round trip of at least 2 ms, and used the machines' own cores.
**The hosts stole 100 cores on average, and 30 to 51% of eleven machines.** The earlier runs lost 27 to 61. Processors differ by up to two times between such machines.

| Machines | Cores of each | Each ran |
|---|---|---|
| 78 | 5 | An indexer. The scenario names 120, and a machine holds one copy |
| 20 | 7 | Two writers, which were the gateways |
| 12 | 4 | A broker, and nine an object-log service |
| 5 | 3 | A metadata member, and two a coordinator |
| 21 | 3 | A store with S3's latency and no imposed errors. The scenario's nine would not have had the disk |
| 16 | 6 | A generator |

The load was as written for 250 s, and the table covers that and the 250 s before it. [The experiments](#after-250-s) followed, with the load going on until 430 s.

```sh
tools/bench/machines/sample.py machine >machine.jsonl    # on each machine
tools/bench/machines/sample.py cluster >cluster.jsonl    # on one
tools/bench/machines/table.py DIR 250                    # with the merged report, and a folder for each machine
```

## The table

Times are from the phase's start. A request's figures are those of the median second, and a failed query is infinitely slow. The last column is the share of the cores of the phase's main machines, in %:
**n**odes' threads computing, the **k**ernel's threads and the tunnels sending, waiting for a **d**isk, **s**tolen by the host, and **i**dle. It covers the whole phase, since tails were short or the load went on.

| Phase | The limit, and how it was counted | Half | 90% | Last | Why the last were last | n / k / d / s / i |
|---|---|---|---|---|---|---|
| Start: 167 nodes are ready | About 2 s: a JVM's start and one election, estimated | 25 s | 25 s | 31 s | All warm up on purpose, and compilers took 114 of the indexers' 260 busy cores. The last had lost 11% to their hosts, against 6% | Indexers 67 / 3 / 0 / 7 / 24 |
| Load: 13 partitions have 20 million products | 31 s: the 11,900 core-seconds that inverting, merging and applying took, over 390 cores | 189 s | 189 s | 189 s | They waited. Pacing held the whole to about 140,000 a second. Fifteen generators had ended by 144 s, and the last was paced for 45 s more, seemingly for one copy that was far behind | Indexers 29 / 11 / 0 / 11 / 51 |
| Steady: a write on brokers | 5 ms: two round trips and a sync | p50 **73 ms** | | p99 **3,300 ms** | Slower machines, whose shards then [moved to and fro](#writes-wait-for-starved-writers) | Writers 29 / 24 / 0 / 17 / 34. Brokers 22 / 24 / 9 / 11 / 36 |
| Steady: a query | 5 to 9 ms: two to four round trips, and 0.3 ms of [memory](search-cost.md#the-roofline-and-what-is-next) | p50 **860 ms** | | **48% failed.** A get's p99 was 1,700 ms | [Refused beside idle cores](#searches-are-refused-beside-idle-cores) | Indexers 39 / 13 / 0 / 14 / 36 |
| Switch there: 256 shards are sealed | 0.1 s: a commit and a PUT | 2.1 s | 2.4 s | 3.1 s. All had settled after **32 s** | The last seals were on machines that had lost 29%, against 9%. Then writers called the store slow, and shards fell back and returned | Writers 40 / 22 / 0 / 13 / 27 |
| On objects: a write | 85 ms, and 255 at p99: a PUT and two round trips | p50 **430 ms** | | p99 **2,300 ms** | An upload took 390 ms, of which 215 in flight, though a store answered in 85. Two stores were [full](#what-else-only-this-size-showed) | Object logs 24 / 19 / 3 / 11 / 45. Stores 17 / 26 / 1 / 10 / 47 |
| On objects: a query | As above | p50 **250 ms** | | **41% failed.** A get's p99 was 1,350 ms | As above | Indexers 43 / 12 / 0 / 13 / 33 |
| Switch back: 256 shards are sealed | 0.25 s: the slowest PUT in flight | 0 s, since over half had fallen back already | 1.2 s | 4.3 s. All had settled after **22 s** | Their machines had lost 18%, against 13%. Why settling took so long was not traced | Writers 29 / 24 / 0 / 17 / 33 |
| Catching up after it: 78 indexers are within 1 s of the log | At once: applying took 28 of 390 cores | 5 s | 22 s | **Over 30 s,** when the last were stopped | Slower machines: the last eight had lost 23%, against 10% | Indexers 36 / 14 / 0 / 12 / 39 |

| Check, over 300 s | Limit | Result |
|---|---|---|
| Worst shard's p99 across the switch there; back | 300 ms | **3,899; 9,197** |
| Acknowledgement p99 on brokers; on objects; the longest | 25; 300; 1,000 ms | **3,901; 3,609; 12,952** |
| Until a price shows, p99; until text shows, worst second | 100; 1,500 ms | **21,004; 9,609** |
| Failed queries; paced entries; attempts a write | 0; 0; 1.01 | **43%; 31,613; 1.07** |

The generators ran 110 ms late at p99 over the whole run, against the 50 allowed, and 14 to 22 ms in the median second.

| Cores, while steady on brokers | Used | Of which | Limit |
|---|---|---|---|
| Indexers | 152 | Searching 45 for a fifth of the searches, applying 28, loops 27, inverting 15, merging 11, compilers 8 | 81: 59 for all searches at 0.3 ms, 7 for applying at 3 µs, and inverting as it is |
| Writers | 41 | Loops 18, gateways 15, compilers 4.5 | Not counted |
| Brokers and object logs; stores; the metadata | 11; 9; 3 | | Not counted |
| Generators | 39 | | |
| Tunnels and kernel threads; stolen | 132; 110 | | |

## What stands in the way

### Searches are refused beside idle cores

Four searches in five were refused, nearly all with "the indexers have no time", while no search worker was over 27% busy. Gateways on quiet machines refused as many as the others, 69 to 82%.
A search needs every partition, so the weakest sets the rate. One had lost 9 of its 30 cores, and [its soundest copy lagged out of service](bugs/hang-1440.md). The other twelve each had 8 to 15 cores idle.
Nothing moves a partition's copies off starved machines. Stopping those did not help, but it left that partition three copies, so it proves little.

Serving them all would not fit either. Workers spent 1.1 to 1.2 ms in each partition for each search that was answered, work on refused ones included. That would be 215 cores, and with the other threads, the tunnels and what was stolen, 430 of 390.

### Writes wait for starved writers

| Stolen from a writer's machine | Writers | Its own p50, ms | Its p99 in the median second |
|---|---|---|---|
| Up to 6% | 10 | 23 to 25 | 41 to 50 |
| 8 to 16% | 14 | 34 to 94 | 66 to 221 |
| 21 to 28% | 12 | 45 to 229 | 86 to 524 |
| 38 to 53% | 4 | They had lost half of their shards or more | |

Writers sent 2.7 GB/s for about 0.2 of log, and a tunnel's one thread was up to 81% busy. On a starved machine it stalls for over 400 ms, and the metadata leader moves the shards away.
Without them the writer looks well, so it gets them back after a probation of 3 to 24 s. In 69 s that made 362 takeovers, and four shards took no writes on average, which is the 1.7% that sets the p99.
**This is not fixed.** A writer should send less, and get its shards back one at a time. One writer on each machine would halve a tunnel's load.

### What else only this size showed

- **A metadata member's thread was 30 to 52% busy,** against an aim of 30. Its profile is mostly sockets and messages, and deciding commands takes a twentieth. Witnesses' notes have since got a thread of their own, which has not run at this size.
- **Two stores held three times the others' bytes, and filled up.** The description listed them zone by zone, so the first two of a zone were guests for the zone before. `init` now lets the zones take turns.
- Shards changed their backend 1,448 times with no order. Nearly every verdict was that the store is slow.
- Indexers sent each other 1.1 GB/s of segments and 0.4 of log, and a copy changed its leader five times a second in all.
- Nine bytes crossed zones for each byte written, the stores' own copies included. At list prices the run's rates come to $92,000 a month, 96% of it transfer.

## After 250 s

| At | Event | What followed |
|---|---|---|
| 250 s | The 13 indexers and 6 writers that had lost a quarter of their cores were stopped | Failed queries stayed at 9,000 to 11,000 a second, and the writes' p99 at 4 s. Other machines were starved by then |
| 320 s | A writer was killed 0.3 s into a third switch | It settled in 3.7 s. The longest wait was 5.4 s, which the seconds before had too |
| 336 s | An indexer lost its disk | It still copied a peer's files 24 s later, and never served again |
| 350 s | The stopped nodes started again | At 370 s the metadata lost its leader, and most queries failed from then on |
| 390 s | A zone was cut off for 15 s | The median write waited 51 s. Five minutes and 60 terms later the metadata still did not answer, though the load had ended |

So these faults' own costs are not known at this size. The final comparison of the index with the log could not be made, and 1.9 million writes were never acknowledged.

## The rehearsal

One partition's share ran first, on 20 machines, with three indexers of 8 cores. It kept every promise through the same faults. At the full 15,000 searches a second it failed 2.8% of the queries, with a median of 30 to 90 ms.
A search cost its workers 0.82 ms, all 20 sources included. The machines were 80% busy, so the full run had six copies of 5 cores and not three of 8.

## Mistakes of method

- The stores' disks were sized from the rehearsal's mean, which hid the guests. So the phase on objects ran on a store that was partly full.
- The faults shared a run with the measurement, and the generators write their results only at the end. Those were nearly lost with the cluster, so `bench` now also says how queries are doing while it runs.
- The hosts' stealing was first looked at after the load had begun. Look during the start, and replace the worst machines then.
