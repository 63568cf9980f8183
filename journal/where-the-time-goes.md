# Where the time goes at full size

These runs are of 0.7.0. [0.8.0's](full-size-0.8.md) follow them.

One machine cannot say what 40 writers cost the metadata, what a search of 16 partitions waits for, or what crosses zones. So three runs of `storefront-peak.json` asked, in turn:

1. Does it hold on at most 400 cores of indexers, where [earlier runs](full-size.md) had 468?
2. With that run's fixes, what load does it hold, and where do its cores go?
3. Does it then hold as written? At a load that holds, what do a writer that dies in mid-switch, an indexer that loses its disk, and a lost zone cost?

**It does not hold.** It takes the 400,000 writes a second, and answers 22,400 of the 25,000 queries. It misses every limit on waits at every load that was tried.
It refused no query at 8,000 a second on either backend, until a zone was lost. At 12,500 it refused next to none on brokers, and 2% on objects.

Runs 2 and 3 kept every promise, for 111 and 199 million writes, and their indexes equalled the replay of the log. Run 3 kept them through the faults.

## Method

Each run was made once, on new virtual machines (AMD EPYC), with TLS and fixed heaps, and without [trained profiles](trained-profiles.md). Tunnels joined the machines, and used their cores. An idle tunnel's round trip was 2 to 3 ms, and **a loaded one's 6 to 18.**
Processors differ by up to two times between such machines, and in run 3 some lacked AVX-512. The hosts stole far less in run 3, so the runs do not show what any one change gained.

| Machines, by cores of each | [Run 1](#run-1), `1d63a3a5` | Run 2, `600e65ad` | Run 3, `52fbfcb2` |
|---|---|---|---|
| Indexers. The scenario names 120 | 78 by 5, as 13 partitions of 6 copies | 48 by 8, as 16 of 3 | The same |
| 40 writers, which were the gateways | 20 by 7 | 40 by 4 | The same |
| 12 brokers and 9 object-log services | 12 by 4, shared | The same | 12 by 4, and 9 by 5 |
| 5 metadata members, with the coordinators | 5 by 3 | 5 by 4 | The same |
| Stores with S3's latency and no imposed errors. The scenario's nine would lack the disk | 21 by 3 | The same | The same |
| Generators | 16 by 6 | The same | The same |
| Cores; those that the hosts stole | 752; 100 | 771; 115 | 816; 49 |
| Core-hours | 238 | 143 | 204 |

The layout of 16 partitions was set by hand.

```sh
tools/bench/machines/sample.py machine >machine.jsonl    # on each machine
tools/bench/machines/sample.py cluster >cluster.jsonl    # on one
tools/bench/machines/table.py DIR 300                    # with the merged report, and a folder for each machine
```

Bytes between roles come from the kernel's counters for each socket (`ss -ti`), every 10 s.

## The table

This is run 3, as written. Times are from the phase's start. A request's figures are those of the median second, and a failed query is infinitely slow. The last column is the share of the cores of the phase's main machines, in %:
**n**odes' threads computing, the **k**ernel's threads and the tunnels sending, waiting for a **d**isk, **s**tolen by the host, and **i**dle. It covers the whole phase, since tails were short or the load went on.

| Phase | The limit, and how it was counted | Half | 90% | Last | Why the last were last | n / k / d / s / i |
|---|---|---|---|---|---|---|
| Start: 137 nodes are ready | About 2 s: a JVM's start and one election, estimated | 19 s | 21 s | 34 s | All warm up on purpose. The last had lost 9% to their hosts, against 3% | Indexers 63 / 2 / 0 / 4 / 31 |
| Load: 16 partitions have 20 million products | About 20 s: the indexers' work, spread over all their cores | 49 s | 49 s | 49 s | No tail. Half the cores idled under pacing | Indexers 41 / 6 / 0 / 3 / 50 |
| Steady: a write on brokers | 5 ms: two idle round trips and a sync. About 20 with loaded ones | p50 **42 ms** | | p99 **1,300 ms** | [Two starved writers](#a-starved-writer-sets-the-writes-p99) | Writers 30 / 33 / 1 / 7 / 32. Brokers 20 / 22 / 10 / 8 / 41 |
| Steady: a query | 5 to 9 ms: two to four round trips, and 0.3 ms of [memory](search-cost.md#the-roofline-and-what-is-next) | p50 **128 ms** | | **11% failed** | [The weakest partition](#the-weakest-partition-sets-the-rate-of-searches) | Indexers 57 / 10 / 0 / 5 / 29 |
| Switch there: 256 shards are sealed | 0.1 s: a commit and a PUT | 2.8 s | 2.8 s | 3.2 s | Writes stayed on brokers for 2 s, longer than the [lead-in](lead-in.md), which was not traced. The last were on machines that had lost 17%, against 4% | Writers 38 / 30 / 0 / 7 / 26 |
| On objects: a write | 85 ms, and 255 at p99: a PUT and two round trips | p50 **257 ms** | | p99 **546 ms** | Not traced. In run 2 an object gathered for 45 ms, and flew for 150 or more | Object logs 24 / 23 / 0 / 5 / 49. Stores 20 / 32 / 2 / 6 / 41 |
| On objects: a query | As above | p50 **104 ms** | | **11% failed** | As above | Indexers 58 / 10 / 0 / 5 / 28 |
| Switch back: 256 shards are sealed | 0.25 s: the slowest PUT in flight | 0.5 s | 0.6 s | 0.8 s | Their machines had lost 6%, against 2% | Writers 28 / 33 / 0 / 5 / 35 |
| Catching up after it: 48 indexers are within 1 s of the log | At once | 0.1 s | 0.1 s | 1.1 s | No tail | Indexers 58 / 11 / 0 / 5 / 28 |

| Check, over 300 s | Limit | Run 1 | Run 3 |
|---|---|---|---|
| Worst shard's p99 across the switch there; back | 300 ms | 3,899; 9,197 | **1,557; 917** |
| Acknowledgement p99 on brokers; on objects; the longest | 25; 300; 1,000 ms | 3,901; 3,609; 12,952 | **1,364; 792; 10,568** |
| Until a price shows, p99; until text shows, worst second | 100; 1,500 ms | 21,004; 9,609 | **2,008; 7,537** |
| Failed queries; paced entries | 0; 0 | 43%; 31,613 | **10.4%; 2,195** |
| Attempts a write | 1.01 | 1.07 | 1.005 |

Shards changed their backend 180 times with no order. The generators kept time.

| Cores, while steady on brokers | Used | Of which | Limit |
|---|---|---|---|
| Indexers | 222 | Searching 150 for 82% of the searches, loops 26, applying 14, inverting 10, merging 9, compilers 6 | 86: 72 for all searches at 0.3 ms, 4 for applying at 3 µs, and inverting as it is |
| Writers | 48 | Gateways 23, loops 16, compilers 5 | Not counted |
| Brokers; object logs; stores; the metadata | 10; 3; 13; 3 | | Not counted |
| Generators | 40 | | |
| Tunnels and kernel threads; stolen; idle | 153; 49; 282 | | |

## The load that it holds

All at 400,000 writes a second, for 14 to 53 s a row. Times are in ms, over the whole period.

| Run | Queries a second | Backend | Failed | Query p99 | Acknowledgement p50; p99 | A price shows, p99 |
|---|---|---|---|---|---|---|
| 2 | 6,250 | Brokers, still cold | 0 | 509 | 42; 483 | 658 |
| 3 | 8,000 | Brokers | 0 | 105 | 27; 92 | 91 |
| 3 | 8,000 | Objects, with an indexer away | 0 | 141 | 211; 482 | 419 |
| 2 | 12,500 | Brokers | 0 | 231 | 44; 261 | 228 |
| 2 | 12,500 | Objects | 2.2% | Infinite | 317; 1,949 | 1,083 |
| 2 | 12,500 | Brokers again | 0.001% | 224 | 40; 281 | 455 |
| 2 | 18,750 | Brokers | 14% | Infinite | 53; 555 | 1,217 |
| 2 | 25,000 | Brokers | 27% | Infinite | 41; 429 | 1,632 |

At 12,500 the worst shard's p99 was 2,141 ms across the switch there, and 1,021 back.

## The faults

They followed run 3's 300 s, at 8,000 queries a second.

| Fault | Writes | Queries | Recovery |
|---|---|---|---|
| A writer is killed 0.3 s after the order to switch to objects | The longest took 0.8 s | None failed | The switch took 2.3 s |
| It starts again | **3.0 s** | None failed | It got six shards at once while it was cold, and lost them a second later |
| An indexer loses its disk | 1.0 s | None failed | **It served again after 115 s,** when the load had ended, against an aim of 38 |
| A zone with two metadata members, one the leader, is cut off for 20 s. The switch back had just been ordered, and may have ended | **3.9 s** | **13,000 failed in 7 s** | Both were then near their usual |
| It returns | **3.0 s,** with 140 unordered moves and 3,800 paced entries | **9,100 failed in 5 s** | Usual after 9 s |

The stores stand for S3, so none was cut off.

**A copy that is alone in its zone recovers slowly.** Only peers in the same zone lend their files. This one took 31 s to fetch a snapshot, which was by then 190 s old.
Its one applying thread, 90% busy, then gained under 2 s each second. A peer in another zone would have sent 1.8 GB in place of that replay. That is not built.

## What stands in the way

### The weakest partition sets the rate of searches

A search costs each partition's workers 0.75 ms, so all of them would take 180 cores, and the indexers about 310 of their 384 with the tunnels and what is stolen. That leaves too little for uneven machines.
A search needs every partition, so gateways refuse as soon as one is full, and 109 cores idled.

- In run 2 one partition had two copies on hosts that stole half, and it was the limit in most seconds. Nothing moves a copy off a starved host.
- In run 3 twelve partitions were the limit in turn, and three of them for 63% of the time.
- A starved writer's shards could not be read for seconds in run 2. Sound copies then passed 3 s of lag and stood idle, while the one that had read a little more took every search.
- **Even a full copy left 1.4 of its 8 cores idle.** Its workers waited a fifth of their time for the loop to hand them the next search, so there are now five for four cores. That was only part of the cause: in run 3 a full copy left 1.1 idle, and searched on 4.3 cores in place of about 4.1.
  Workers still wait for a core beside idle ones. Workers that take their next search without sleeping were not tried.

**Answers are the largest traffic:** indexers sent gateways 1.7 GB/s, or 140 KB a search. Each of 16 partitions sends five sources for a page of 20, [to spare a round](one-round.md). The log is 0.25 GB/s.

### A starved writer sets the writes' p99

The 38 writers that lost up to 22% of their cores had a p50 of 18 to 49 ms, and a p99 of 37 to 106 in the median second. The two that lost 44% had a p50 of 205 and 819 ms, and they held up to a twentieth of the shards.
Shards leave a writer that is silent, and not one that is merely slow. Takeovers fell from run 1's 362 to 52 in the same 69 s.

Even the best writer is over the limit of 25 ms, since a write makes two round trips through loaded tunnels. These machines cannot show whether a real network would meet it.

### One uploader carries a zone

In run 2 each zone's uploader shared four cores with a broker, and they were 80 to 95% full. Its writers then called a sound store slow, all in one second, and shards moved 506 times while two standbys in each zone idled.
Standbys were called in only after 2 s of refusals, which is later than that verdict.

They are now also called in after a quarter of a second in which appends take over 550 ms and the service's probes over 25. A probe touches no store, so a slow store calls in nobody.
In run 3 all nine services uploaded after the third switch, at 408 PUT/s against 362; which rule called them in is not known. **It did not prevent one zone's fallback** 29 s after the first, whose uploader had two idle cores; that was not traced. See [hang-1612](bugs/hang-1612.md).

### The metadata's leader

Its loop was 41 to 43% busy, against an aim of 30. The other members' loops had 19 to 27%, the threads for notes up to 21%, and those for witnessing up to 18%. The lost zone's election passed with no outage.

### The bill

Run 3 wrote 210 MB/s. These are the nodes' own counts across zones, in MB/s, at list prices. Traffic with the bucket is free.

| | On brokers | On objects |
|---|---|---|
| Writers and brokers | 1,232 | 265 |
| Of that, forwarded to the checker's reads, by the sockets' counts | 165 | 74 |
| Searches' answers and gets | 523 | 472 |
| The stores' own copies, which S3 would not charge for | 912 | 1,053 |
| Crossings of a byte, and dollars a month: in all | 12.8; 131,000 | 8.6; 93,000 |
| Without the stores' copies | 8.4; 87,000 | 3.6; 42,000 |
| Without the searches too | 6.0; 62,000 | **1.3; 19,000** |

The aim on objects is 0.5 and $8,000. Requests are $5,800 of each sum there. Over a quarter of the answers' bytes crossed a zone in this overload, and under a tenth at 8,000 queries a second.

## Run 1

It failed 43% of the queries while a third of the cores idled. Its faults ended in [an outage of the metadata](bugs/hang-1450.md) that did not heal. No write was lost, doubled or reordered among the 171 million that could be checked.
The load took 189 s, since pacing waited for [one copy that was far behind](bugs/hang-1611.md).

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
Shards now [return in steps](bugs/hang-1610.md).

### What else only this size showed

- **A metadata member's thread was 30 to 52% busy,** against an aim of 30. Its profile is mostly sockets and messages, and deciding commands takes a twentieth. Witnesses' notes have since got a thread of their own.
- **Two stores held three times the others' bytes, and filled up.** The description listed them zone by zone, so the first two of a zone were guests for the zone before. `init` now lets the zones take turns.
- Shards changed their backend 1,448 times with no order. Nearly every verdict was that the store is slow.
- Indexers sent each other 1.1 GB/s of segments and 0.4 of log, and a copy changed its leader five times a second in all.
- Nine bytes crossed zones for each byte written, the stores' own copies included. At list prices the run's rates come to $92,000 a month, 96% of it transfer.

### After 250 s

| At | Event | What followed |
|---|---|---|
| 250 s | The 13 indexers and 6 writers that had lost a quarter of their cores were stopped | Failed queries stayed at 9,000 to 11,000 a second, and the writes' p99 at 4 s. Other machines were starved by then |
| 320 s | A writer was killed 0.3 s into a third switch | It settled in 3.7 s. The longest wait was 5.4 s, which the seconds before had too |
| 336 s | An indexer lost its disk | It still copied a peer's files 24 s later, and never served again |
| 350 s | The stopped nodes started again | At 370 s the metadata lost its leader, and most queries failed from then on |
| 390 s | A zone was cut off for 15 s | The median write waited 51 s. Five minutes and 60 terms later the metadata still did not answer, though the load had ended |

The final comparison of the index with the log could not be made, and 1.9 million writes were never acknowledged.

### The rehearsal

One partition's share ran first, on 20 machines, with three indexers of 8 cores. It kept every promise through the same faults. At the full 15,000 searches a second it failed 2.8% of the queries, with a median of 30 to 90 ms.
A search cost its workers 0.82 ms, all 20 sources included. The machines were 80% busy, so the full run had six copies of 5 cores and not three of 8.

## Mistakes of method

- Run 1's stores had their disks sized from the rehearsal's mean, which hid the guests. So its phase on objects ran on a store that was partly full.
- Generators write their results only at the end, and run 1's were nearly lost with the cluster. So `bench` now also says how queries are doing while it runs.
- **It was a wrong guess that starved machines could be found at the start and replaced.** In run 1, three of the five that were worst under load had lost 5% or less of their busy time during the start. None was replaced.
- Run 2 put the uploaders on the brokers' machines, as run 1 had, though each takes about three cores with its tunnel.
