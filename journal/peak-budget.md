# The peak's budget of cores

**Problem.** `storefront-half.json` filled a machine of 32 cores, and a run held or collapsed by chance. This entry has every timing of the whole cluster while it was made cheaper, and the changes that belong to no one role.

Unless a line says otherwise, a run had 32 cores (AMD EPYC) of a virtual machine that ran nothing else, on a host with other tenants. "Starved" is how many seconds its cores waited for the host's.

```sh
./shardlog bench scenarios/storefront-half.json --no-cleanup-wait --json r.json --dir run
tools/bench/summary.py r.json run
```

## The start

`fe1dcc8e` (0.6.0) and `409c72cc` ran in turn. The host starved the first pair, and the generator ran late in five of the six runs.

| | `fe1dcc8e` | `409c72cc` |
|---|---|---|
| Worst shard's p99 across the switch to objects, s | 57.6, 4.2, 14.9 | 39.6, 13.3, 19.1 |
| The same, back | 40.0, 15.4, 16.0 | 36.1, 10.8, 22.6 |
| Acknowledgements' p99 on brokers, s | 28.4, 0.39, 7.5 | 19.7, 5.1, 3.6 |
| Failed queries, % | 38.5, 10.2, 10.0 | 23.5, 6.5, 8.4 |

## Three runs to look round

These had the same product code, but for the paced prefetch. One run each, and all three collapsed, so only the compilers' and collectors' rows compare.

| | Profiled, starved 130 s | Late compiling, starved 39 s | Compact headers, starved 4 s |
|---|---|---|---|
| Worst shard there and back, s | 28, 27 | 57, 34 | 3.4, 16 |
| Failed queries, % | 24 | 32 | 5.2 |
| Unordered moves | 1,024 | 1,070 | 595 |
| Cores of all nodes | 22.1 | 22.5 | 23.5 |
| Compilers; collectors | 1.64; 1.24 | 1.46; 1.17 | 1.49; 1.22 |

"Late compiling" had the optimising compiler's four thresholds five to eight times as high. Neither it nor compact object headers gained anything that showed, so both were left out.

## Why shards left a sound backend

Nearly every unordered move was from objects to brokers, 4 to 20 s after the switch, and most had the verdict "is slow". All six writers gave it within a second or two, so the cause was shared: the cores, and the one disk under the store and the brokers.
The verdict needed one block to wait 0.8 s, and that knocks at the brokers were answered. It never asked whether the brokers would do better. They did not: in the last run the tills' p99 was 0.4 to 0.5 s on objects, 1.8 s in the move, and 0.4 to 0.5 s on brokers.

The allowance for hiccups missed this. It counts only knocks of over 50 ms, and a knock touches one thread and no disk, while an object passes about ten threads and a sync.

| Option | Verdict |
|---|---|
| Count smaller hiccups, and multiply them | Not built. Knocks cannot see a shared disk |
| Let the trouble last, as the guard does | Not built. A brownout must be left before a write has waited 1 s |
| **Try the brokers while a block is half late, and leave only if they are 25 times as quick** | Chosen. The factor is about the ratio of the two paths on a quiet machine. The first trial of all is cold, and does not count |
| The same for a backend that confirms nothing | Not built. A dead backend would be left later |

`FallbackTest.aSlowStoreIsLeftOnlyIfBrokersDoFarBetter` has the three cases. [hang-1612](bugs/hang-1612.md) has what the full size added.

**A test that had passed by its seed.** `theGuardRollsBackADeadStoreOnFullCores` allows 12 s, and failed. Without the change, six seeds took 18, 8, 15, 16, 14 and 14 s.
The patience with a cold target ran on the clock that stands still while the writer waits for a core, though the target warms up meanwhile. It now runs in real time, and the silence counts from the stall. Eight seeds then took 8 to 12 s, so the limit is still close.

## The compilers

Crowded nodes ran with trap limits of 0, so that a switch would throw no compiled code away. That also turns off the optimising compiler's intrinsics, which it takes to have failed already: each capturing lambda was then allocated by a native call.
With limits of 1, a gateway's query fell from 318 to 265 µs and an indexer's loop from 245 to 224, in one run each on shared cores.

## The copy to the bucket

A broker read each closed journal file of 128 MiB at the disk's full speed, and in a trial at 50,000 writes a second that second's p99 was 60 to 100 ms. A pause of 5 ms after each MiB halved the run's p99 in two of three runs.
A fixed pause would fall behind a broker that takes more than 200 MB/s, so the pace is that or four times the appends, and there is none on an idle broker. Resting in proportion to each read, as regrouping does, was not built: the kernel reads 8 MiB ahead meanwhile, so the disk would stay full.

**Five shared cores showed no gain.** At 25,000 writes a second the p99 was 43, 44 and 60 ms before, and 58, 79 and 43 after, in turn. Waits for a core hid the disk there.

## The generator

It took 3.5 cores in the run that was not starved: 1.0 to make writes, 1.1 to check the log and the answers, 0.75 in the Java client's loops, 0.2 for HTTP and 0.3 to collect.

- The checker no longer makes a string of every word of every text. That was not timed alone.
- A document takes 16 µs to make, mostly in misses of the cache while its words are drawn. Copying each word with a fixed length gave 15, within the noise, and was left out. A sampler with no table would be cheaper, but would change the load that each seed stands for.

## The first gains, at 65a5817f

It had the first steps of the search engine, applying, the pool of searches, the feeds' credit, the beat and the changes above. It ran in turn with `3c47cb81`, whose product is that of the start.

| | Before | After |
|---|---|---|
| Starved, s | 84, 27, 6 | 21, 6, 24 |
| Worst shard there, s | 18.7, 15.2, 16.2 | 0.47, 0.40, 0.90 |
| Worst shard back, s | Nothing was left to move; 11.7, 21.2 | 0.35, 0.88, 14.7 |
| Acknowledgements' p99 on brokers, ms | 12,567, 8,163, 4,026 | 180, 44, 123 |
| Failed queries, % | 22, 11, 8.6 | 0.69, 0, 2.8 |
| Paced entries, thousands | 211, 369, 217 | 20, 0, 180 |
| Unordered moves | Not counted | 212, 512, 88 |
| The generator's lateness at p99, ms | 513, 50, 53 | 12, 8, 35 |
| Cores of all nodes | 22.2, 23.2, 23.2 | 21.9, 22.0, 22.6 |

The cores hardly fell, because the work that had been refused was now done. Nine of the ten verdicts against the store were now "has stopped answering". All three runs stalled between 56 and 63 s, and in two the metadata's leader then called its disk slow.
`log-path.json` ran once: a p99 of 25 ms on 7.2 cores, of which writers' loops took 2.1, brokers 1.9, members 1.3 and compilers 1.3.

## The stall after a minute

We guessed the object log's windows, or the brokers' regrouping. The kernel's counters, sampled each second, showed neither.

| In two runs | Before | In those 3 s | After |
|---|---|---|---|
| Dirty pages, GB | 7.3, 7.6 | | 2.8, 2.7 |
| Written to the disk, MB/s | About 250 | 1,771, 1,792 | About 300 |
| Requests in the disk's queue | 1 to 6 | 23, 24 | 5 to 14 |

Indexers write about 200 MB/s of segments and sync none, since most are soon merged away. The kernel lets them pile up, and then writes 5 GB at once. On a disk that is shared, the store's and the metadata's syncs wait behind that.
When it comes depends on the machine's memory. [Large files now go to the disk in pieces](steady-disk.md).

## Trials that gained nothing

| Trial, at 72434595 or just after | Result |
|---|---|
| A writer's warm-up goes on through a first load ("Let a writer warm its gateway during a first load", taken out by "End a writer's warm-up at its first write again") | The first second's query p99 was 855 and 1,203 ms, against 550 to 853 before. So that second is not the gateway's |
| G1's regions of 16 MiB on indexers, in place of 4 | 49 marking cycles against 53, and 0.51 cores against 0.57. One run each |
| A fixed threshold of 65% for indexers' marking | 13 cycles, but more pauses in all, with a p99 of 158 ms against 40. The run collapsed, so that proves little |
| Trap limits of 0 again, in the same run | Compilers still rose to 4.8 cores at the switch, against 2.8 and 4.9 with limits of 1. So the spike is mostly code that is new, and not code that is thrown away |

The first two rows' runs held: no query failed, nothing was paced and no shard moved unordered. Their worst shards had 602 and 750 ms there and 536 and 455 back, on 20.9 and 20.8 cores. A third run, without either trial, was starved for 1,704 s. It failed 48% of its queries and had 786 unordered moves, none by "is slow".
The run of the last two rows had 672 unordered moves, by "is slow", 3 s after the switch, and failed 4.1%. **So the comparison makes such moves rarer, and does not end them.**

An indexer pauses about once a second, for 13 ms at the median and 40 at p99. Half the pauses are mixed ones, since G1 starts marking at a third of the heap.

**Not tried:** JDK 25's cache of method profiles, which brings compiling forward and does not lessen it; other collectors; and warming the idle backend, which would need a private service and bucket in each writer and object log.

`worst-day.json` ran once at `e1d1543a`, and kept every promise. The brownout's longest wait was 988 ms of the 1,000 allowed, where earlier runs of such a fault had 900 to 950. **Its first fault missed,** with 1,064 ms.

## Where it stands, at e75a2817

The two scenarios ran in turn, three times each. No run broke a promise, the generator kept time, and **no shard moved unordered. No run passed every check.**

| | Limit | `storefront-half.json` | `shop-day.json` |
|---|---|---|---|
| Starved, s | | 21, 3, 127 | 3, 2, 6 |
| Worst shard there, ms | 250 | 444, 438, 1,351 | 333, 270, 405 |
| Worst shard back, ms | 250 | 317, 661, 522 | 262, 233, 220 |
| The same on objects with no switch | | 349, 276, 6,943 | 220, 211, 217 |
| Acknowledgements' p99 on brokers, ms | 25 | 98, 39, 224 | 34, 30, 51 |
| A price shows, p99, ms | 50 | 227, 109, 1,834 | 70, 50, 108 |
| A write shows, the worst second's p99, s | 1 | 1.9, 4.5, 4.1 | 4.8, 4.1, 5.7 |
| Queries' p99, ms | 50; 80 | 368, 266, infinite | Infinite, 3,940, 3,199 |
| Failed queries, % | 0 | 0.33, 0.07, 11 | 1.3, 0.91, 0.76 |
| Paced entries | 0 | 0, 1,799, 14,578 | 0, 2,630, 0 |
| Cores of all nodes; the generator's | | 20.7, 20.0, 21.7; 3.5 to 3.8 | 18.2, 17.8, 19.0; 3.3 to 3.5 |

| Cores in `storefront-half.json` | At the start, while it refused a tenth of the queries | Now, in the two runs that were least starved | Budget |
|---|---|---|---|
| Search workers | 4.5 | 4.3, 4.4 | 2.0 |
| Applying | 3.6 | 2.3, 2.2 | 1.6 |
| Gateways | 2.6 | 1.5, 1.8 | 0.9 |
| Writers' loops | 1.9 | 2.0, 2.2 | 1.0 |
| Inverting and merging | 2.0 | 2.3, 1.9 | 1.6 |
| Object logs and the store | 1.8 | 1.6, 1.4 | 1.3 |
| Indexers' loops | 1.3 | 1.7, 1.8 | 0.7 |
| Brokers; the metadata | 1.3; 0.8 | 1.3; 0.8, 0.9 | 0.8; 0.3 |
| Compilers and collectors, some of which the two rows of whole roles count too | 2.7 | 1.9, 1.6 | 1.8, with the rest |
| **All nodes** | **23.2** | **20.7, 20.0** | **12** |

- **Every query that `shop-day.json` failed was due in its first 15 s,** when compilers took 8 to 9 cores. The warm-up's script has no variants and no `multi_match`, which is the likely cause. At the peak, the median second's query p99 was 22 to 37 ms.
- In `storefront-half.json` the dirty pages were flushed between 45 and 57 s in all three runs. In the first, the only failed queries fell just after that.
- A host that takes 2% of the cores' time is enough to fail a tenth of the queries, so the load is still at the edge.
- `worst-day.json` ran a second time on the same product, and passed. Its brownout took 783 ms, its first fault 903, and its last 3,963 of the 4,000 allowed.

## With trained profiles and steady write-back

[The profiles](trained-profiles.md) have an entry of their own. These are all the runs since, in order; a rule in the first column begins another machine. **None passed every check.** None lost, doubled or reordered a write. Times are in ms.

| `storefront-half.json` | Starved, s | Worst shard there, back | Ack p99 | Price p99 | Worst second's write shows | Query p99 | Failed, % | Paced | Cores |
|---|---|---|---|---|---|---|---|---|---|
| Limit | | 250 | 25 | 50 | 1,000 | 50 | 0 | 0 | 12 |
| — `e75a2817` | 241 | 557, 330 | 82 | 531 | 2,187 | 449 | 0.33 | 0 | 21.3 |
| `40a97239`, sampled | 64 | 636, 9,388 | 78 | 599 | 13,107 | Infinite | 8.1 | 90,707 | 22.2 |
| — `9b83e429` | 2 | 646, 266 | 61 | 132 | 1,754 | 223 | 0.12 | 0 | 20.9 |
| The same with profiles, as are all below but `40a97239` | 2 | 273, 199 | 262 | 214 | 1,057 | 102 | 0 | 0 | 19.5 |
| — `d4f702f4` | 58 | 276, 232 | 169 | 87 | 977 | 117 | 0 | 0 | 18.8 |
| The same, sampled | 29 | 327, 513 | 177 | 218 | 1,132 | 206 | 0 | 0 | 17.8 |
| — `5cc28756` | 38 | 435, 501 | 298 | 573 | 1,227 | 255 | 0 | 0 | 19.7 |
| `40a97239` | 6 | 943, 777 | 81 | 628 | 1,671 | 280 | 0 | 92 | 21.5 |
| — `4db8d5d5` | 396 | 769, 14,505 | 126 | 251 | 5,722 | Infinite | 10 | 71,761 | 20.1 |

| `shop-day.json`, on the same machines | Starved, s | Worst shard there, back | Ack p99 | Price p99 | Worst second's write shows | Query p99 (80) | Failed, % | Paced | Cores |
|---|---|---|---|---|---|---|---|---|---|
| — `40a97239`, sampled | 21 | 392, 259 | 38 | 145 | 6,369 | Infinite | 2.3 | 0 | 19.0 |
| — `9b83e429` | 1,239 | 13,700, 258 | 13,976 | 3,551 | 9,871 | Infinite | 12 | 83,559 | 19.1 |
| The same with profiles, as are those below | 187 | 215, 218 | 31 | 63 | 3,008 | 71 | 0 | 0 | 17.4 |
| — `d4f702f4`, sampled | 44 | 252, 228 | 31 | 42 | 3,531 | 1,013 | 0.06 | 0 | 17.4 |
| — `4db8d5d5` | 2,264 | 49,506, 30,696 | 34,898 | 2,404 | 11,117 | Infinite | 37 | 44,034 | 12.9 |

The generator ran late in the first table's second run and the second table's last. That first one collapsed at 60 s, with 576 unordered moves. No other run had any.
The last machine was starved, so **its two runs do not rule out that the product got worse after `5cc28756`.** `worst-day.json` passed once at `5cc28756`, with longest waits of 906, 236, 573, 592, 971 and 3,938 ms.

**What stands in the way:**

- **The shared disk.** In its quiet periods `storefront-half.json` is near its limits: acknowledgements take 25 to 40 ms at p99, and queries 18 to 40. Two or three times a run the disk's queue rises from about 6 to over 15, a witness's sync from 3 ms to 20 or more, and acknowledgements to 200 to 500.
  Steady write-back ended the one great flush, but the disk now takes 330 to 450 MB/s where it took 230 to 290. The acknowledgements' p99 went from about 80 ms to 170 to 300. Deleting in steps did not cure it. We suspected snapshots, [wrongly](#who-writes-in-the-bursts).
- **The first searches.** `shop-day.json` spends 4 to 7 s loading postings (1.4 cores), facets' terms (1.1), peaks (0.3) and derived structures (0.9), beside merges left from the preload (1.6). Nothing builds those before a search asks.
- **The cores.** Searching takes 4.2, applying 2.3, indexers' loops 1.8, writers' loops 1.75, gateways 1.7, inverting and merging 1.5, and the generator 3.5 more. Runs that the host starved for 396 s or more all collapsed.

Other collectors were not tried again, and the generator was not made cheaper but for its client.

## Who writes in the bursts

These runs of `storefront-half.json` sampled every thread's bytes each second, and what it waited for the disk in. "Short" is its first 50 s with no switch. **No change came of them.**

| One run each | Starved, s | Worst shard there, back | Ack p99 | Price p99 | Worst second's write shows | Query p99 | Failed, % | Paced |
|---|---|---|---|---|---|---|---|---|
| — `679dfc53` | 168 | 247, 213 | 312 | 106 | 1,274 | 122 | 0 | 0 |
| Segments rest after a slow sync | 259 | 676, 372 | 203 | 192 | 2,824 | 910 | 0.88 | 0 |
| — Short, and regrouping reads backwards | 74 | | 145 | 246 | 750 | 113 | 0 | 0 |
| Short, unchanged | 13 | | 207 | 290 | 836 | 92 | 0 | 0 |
| Short, and prefetching reads backwards too | 887 | | 903 | 3,166 | 3,455 | Infinite | 19 | 33,213 |
| Short, with no regrouping | 662 | | 72 | 508 | 1,449 | 160 | 0 | 0 |
| Short, both backwards, and regrouping rests four times as long | 609 | | 341 | 2,380 | 3,174 | Infinite | 13 | 604 |

The first run shows no regression after `5cc28756`. In its 100 s, brokers' journals wrote 11.6 GB, merges 6.2, copies of merged segments 6.1, regrouping 5.7, the store 7.0, and fresh segments with their copies 4.4.

A burst lasts 10 to 20 s, and the next begins about 35 to 45 s after its start. **The disk then takes fewer bytes and not more:** about 300 MB/s with a queue of 20 to 30, against up to 680 with a queue under 10. No thread stood out in those seconds.

| Guess | What came of it |
|---|---|
| Snapshots | Wrong. In the least starved run the store wrote 90 to 270 MB/s of large objects for 15 s, and acknowledgements took 23 to 38 ms. In the burst that followed it wrote under 100, and they took 65 to 330 |
| Segments' syncs crowd the others out | Resting left the bursts as they were ("Rest after a segment's sync that waited behind others") |
| Regrouping's reads, with the 8 MiB that the kernel reads ahead. Reading backwards would avoid those | Wrong. Its thread had read nothing before second 48 of any short run, and each had bursts |
| The prefetcher's reads | They are about 50 MB/s in and out of bursts. Reading backwards left the bursts, in two starved runs |

Backward reads are in "Keep the system from reading ahead of a regrouping broker". The commit after it takes both trials out.

**The disk has such bursts with no product at all.** In one run of 95 s, six processes each appended an even 60 MB/s, in direct writes of 512 KiB with a sync after each. They read and deleted nothing. A seventh synced 4 KiB every 2 ms.

| Seconds | 0 to 41 | 42 to 50 | 51 to 76 | 77 to 86 | 87 to 94 |
|---|---|---|---|---|---|
| That sync's median in each second, ms | 0.2 to 0.4 | **1.4 to 7.0** | 0.2 to 0.6 | **3.5 to 7.2** | 0.4 |
| Its p99 | 2.1 to 3.7 | **10 to 13** | 2.0 to 9.9 | **10 to 21** | 2.3 to 3.1 |

The period fits a host that writes back its own cache of the virtual disk every 30 s, which cannot be seen from inside. If so, fewer bytes would shorten the bursts, and pacing would not. `shop-day.json` mostly writes about 100 MB/s, and its last run had none after its first seconds.
**So the acknowledgements' p99 from 20 to 44 s depends on where a burst falls,** and the earlier comparison of 80 ms with 170 to 300 does not show that steady write-back made it worse. A real disk was not tried.

## Where it stands, at bfc0849b

These ran in this order on one machine, with trained profiles and with no older build between them. **None passed every check;** misses are bold. None broke a promise, paced an entry or moved a shard unordered, and the generator kept time.

| | Starved, s | Worst shard there, back | Ack p99 | Price p99 | Worst second's write shows | Query p99 | Failed, % | Cores |
|---|---|---|---|---|---|---|---|---|
| Limit | | 250 | 25 | 50 | 1,000 | 50; 80 | 0 | 12, which is no check |
| `storefront-half.json` | 21 | **272,** 210 | **41** | **112** | **1,552** | **203** | 0 | 20.2 |
| `shop-day.json` | 9 | 235, 207 | **33** | 49 | **3,127** | **386** | 0 | 17.8 |
| `storefront-half.json` | 12 | **829, 256** | **156** | **88** | **2,478** | **520** | **0.44** | 19.5 |
| `storefront-half.json` | 8 | 222, 220 | **32** | **51** | 758 | **73** | 0 | 19.2 |

The worst run's burst lasted into its first switch, where its queries failed. Between bursts acknowledgements still take about 30 ms or more, so **a steady disk alone would not meet 25.** `shop-day.json` misses its query and visibility limits in its first 5 s.

## The release's figures

[The manual](../docs/performance.md) has every run's result. These are the things that it leaves out. Four machines were used, and the hosts of two were busy at times.

- **The write path missed its aim.** At 400,000 writes a second, three writers' loops still take 2.1 to 2.2 cores, or 70% each, as in 0.6.0. The two cores that were saved are brokers', members' and compilers', and profiles account for some of that.
  0.6.0 collapsed twice on a host that took 5 to 9% of the machine, and this build did not; its runs lost less, though.
- **Objects got slower at that rate.** With no switch the worst shard has 343 to 363 ms, where 0.6.0 has 270. It makes 55 PUTs a second over the run, against 103 to 138, and compressing takes 0.5 to 0.6 cores. Which of them costs the wait was not traced.
- **The first version acknowledges sooner on brokers:** a p99 of 24 to 30 ms against 55 to 75. Most periods of 5 s have 20 to 50, and in two runs one or two periods had about 100. We suspect the disk's bursts, and did not sample it.
- **The overload scenarios had only run on four cores, and most fail on 32.** A zone's return fills the machine with catching up and compiling (21 cores of indexers). `query-overload.json` then offers 28,000 searches a second, and the generator's lateness reached 43 ms, so it is near its own limit too.
  In `cold-indexer.json`, faster loans took 11 and 16 s for 1.6 and 1.2 GB, and the copy still needed 82 s.
- **`three-failures.json` had not been run since 0.5.0,** and hid [hang-1614](bugs/hang-1614.md).

### The bill

Earlier runs had crossings of 1.3 to 1.6. They were overloaded, counted queries, and were too large for the checker to read afterwards, so they billed its reads. `bill-defaults.json` has none of these, and 0.36.
With 3,125 queries a second, and on objects from the start, one run had 0.91, an acknowledgement p99 of 199 ms and prices in 110. Queries were $771 of its $3,156.

| At 50,000 writes a second | `switch --dry-run` | Measured |
|---|---|---|
| On brokers, $ | 8,071; 8,617; 7,725 | 7,274; 7,185; 7,236 |
| On objects, $ | 2,327; 2,370; 2,301 | 2,623; 2,574; 2,585 |
| The median wait on objects, ms | 139; 92; 73 | 117; 119; 120 |

On brokers they differ by storage. The dry run knows that a lone bundled store never replaces the brokers' copies, while `bench` prices a real bucket. On objects it expects about 12% fewer dollars of requests; it leaves out indexers' snapshots.
The manual's extrapolation takes eight times the bytes, the same 145 PUTs a second, and 36 more for rewriting. The full size made 362, so that is its weakest step.

### Costs for sizing

At [the full size](where-the-time-goes.md), 48 copies took 25,000 writes a second each on 59 cores, loops included. A search cost a partition 0.75 ms, and gateways took 23 cores for 25,000 queries. With one partition they took 1.5 for 3,125.
In `whole-database.json`, writers took 1.7 cores without their gateways, and brokers 0.9 to 1.1. In `log-path.json` they took 3.6 to 3.9, and 1.6.

### The cores at 8ce7bfe9

| `storefront-half.json`, three runs in turn | 0.6.0, overloaded | Now | Budget |
|---|---|---|---|
| Search workers | 4.7 to 5.4 | 3.9 to 4.1 | 2.0 |
| Applying | 3.5 | 2.2 | 1.6 |
| Gateways | 2.4 to 2.6 | 1.7 to 1.8 on writers | 0.9 |
| Writers' loops | 1.8 to 2.0 | 1.7 | 1.0 |
| Indexers' loops | 1.3 to 1.4 | 1.8 | 0.7 |
| Inverting and merging | 2.0 to 2.1 | 1.4 | 1.6 |
| Object logs and the store | 1.6 to 1.8 | 1.1 to 1.4 | 1.3 |
| Brokers; the metadata | 1.3; 0.8 | 1.1; 0.9 | 0.8; 0.3 |
| **All nodes** | **23.4** | **17.4 to 18.3** | **12** |

Only inverting and the object logs reach their rows. In the worst run, brokers' writes waited and the metadata's leader twice called its disk slow, so the shared disk is still the likely cause of the tail.
