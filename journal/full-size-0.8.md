# The peak at full size, before and after 0.8.0's work on speed

**Question.** [The last run](where-the-time-goes.md) was followed by a rule that moves shards off slow writers, and by many fixes whose cost was never timed. It also had a retention of a minute, which hid a fault.
What do the worst shard and the queries wait for now, as shipped, on at most 400 cores of indexers? One machine cannot hold a tenth of this load.

**Second question.** Does the same run, after the changes that the first one chooses, keep the worst shard within 500 ms and fail no query?

**No query fails now, but the worst shard waits 1,045 ms, so that aim is missed.**

| Over 300 s; times in ms | Aim; the file's limit | 0.7.0 | [Before](#before-at-a9a11ced) | [After](#after-at-98ba7497) |
|---|---|---|---|---|
| Worst shard's p99 over every move | 500; 300 | 1,557 or more | 1,362 | **1,045** |
| Across the switch there; back | 500; 300 | 1,557; 917 | 774; 667 | **930; 731** |
| With no move, on brokers; on objects | | | 195; 461 | 176; 450 |
| Unordered moves | | 180 | 614 | 52 |
| Failed queries | None | 10.4% | 3.1% | None of 7.2 million |
| Query p99 | 100 | Infinite | Infinite | **234** |
| Acknowledgement p99 on brokers; on objects | 25; 300 | 1,364; 792 | 168; 588 | **101; 382** |
| The longest wait | 1,000 | 10,568 | 1,502 | **1,337** |
| Until a price shows, p99; text, in the worst second | 100; 1,500 | 2,008; 7,537 | 1,764; 2,621 | **655; 1,796** |
| Cores of indexers; of all nodes | | | 232; 306 | 210; 279 |
| Cores that the hosts stole | | 49 | 25 | 47 |
| Dollars a month: queries' transfer; requests | | | 17,500; 3,300 | 6,100; 4,300 |

These are single runs on different machines, and the last had every change at once, so the table does not show what any one gained.

## Method

It is [that of the earlier runs](where-the-time-goes.md#method), with `storefront-peak.json` as written, TLS, fixed heaps and a retention of two minutes. Each run was made once, on 160 new virtual machines with 843 cores.

| Machines, by cores of each | |
|---|---|
| 48 by 8 | Indexers, set by hand to 12 partitions of 4 copies. The last run had 16 of 3 |
| 40 by 4 | Writers, which were the gateways |
| 12 by 4; 9 by 5; 5 by 4 | Brokers; object-log services; the metadata with the coordinators |
| 30 by 3 | Stores with S3's latency and no imposed errors. The scenario's nine would lack the disk |
| 16 by 6 | Generators |

Tunnels joined the machines. They took about a core for each 100 MB/s, and a loaded round trip took 6 to 17 ms. Processors differ by up to two times between such machines.

## Before, at `a9a11ced`

It ran with no cache of classes or profiles, as the container image did, for 169 core-hours. The hosts stole 25 cores, half as much as in the last run. It kept every promise, for 137 million writes.
The last column is in % of the cores of the phase's main machines: **n**odes computing, the **k**ernel and tunnels sending, waiting for a **d**isk, **s**tolen, and **i**dle.

| Phase | The limit, and how it was counted | Half | 90% | Last | Why the last were last | n / k / d / s / i |
|---|---|---|---|---|---|---|
| Start: 146 nodes are ready | About 2 s: a JVM's start and one election, estimated | 20 s | 21 s | 24 s | All warm up on purpose. The last had lost 6% to their hosts, against 1% | Indexers 70 / 3 / 0 / 2 / 26 |
| Load: 12 partitions have 20 million products | About 25 s: the indexers' work, spread over all their cores | 59 s | 59 s | 59 s | No tail. Half the cores idled under pacing | Indexers 43 / 9 / 1 / 2 / 46 |
| Steady: a write on brokers | 5 ms: two idle round trips and a sync. About 20 with loaded ones | p50 **32 ms** | | p99 **114 ms** | Not traced. One member had lost 40% of its cores | Writers 28 / 34 / 1 / 3 / 35. Brokers 23 / 22 / 11 / 2 / 43 |
| Steady: a query | 5 to 9 ms: two to four round trips, and 0.3 ms of memory | p50 **72 ms** | | **1.7% failed** | The weakest partition | Indexers 61 / 12 / 0 / 3 / 25 |
| Switch there: 256 shards are sealed | 0.1 s: a commit and a PUT | 1.7 s | 1.7 s | 2.0 s | The lead-in. The last had lost 5%, against 2% | Writers 36 / 30 / 0 / 3 / 32 |
| On objects: a write | 85 ms, and 255 at p99: a PUT and two round trips | p50 **211 ms** | | p99 **383 ms** | An object gathered for 47 ms, flew for 140 and was checked in 17 | Object logs 18 / 20 / 0 / 2 / 60 |
| On objects: a query | As above | p50 **76 ms** | | **4.5% failed** | As above | Indexers 59 / 12 / 0 / 3 / 27 |
| Switch back: 256 shards are sealed | 0.25 s: the slowest PUT in flight | 0.4 s | 0.4 s | 0.6 s | Their machines had lost 11%, against 2% | Writers 27 / 35 / 0 / 3 / 37 |
| Catching up after each: 48 indexers are within 1 s of the log | At once | 0.5 s | 0.5 s | 14 s; 2.4 s | Not traced | Indexers 64 / 12 / 0 / 2 / 22 |

What it chose:

- **Unordered moves set the worst shard.** All 614 came in four bursts, in each of which 9 to 13 writers called the backend slow within 0.2 s. A zone has 13 writers and one uploader, and three services idled throughout. Starved writers no longer mattered: 12 shards left slow ones.
- **Searches failed beside idle cores.** In seconds 120 to 160, two copies of one partition had lost 2.2 and 0.5 cores to their hosts. Its four copies still idled 1.0 to 1.4 cores each, while their search threads stood in the kernel's queue for 3.6 to 4.2 cores' worth. Refusals began at waits of about 200 ms, and overshot.
- **Answers were the largest traffic:** 1,775 MB/s from indexers, or 115 KB for a search whose client gets about 40.
- **The first switch is a burst of compiling:** 18 cores on the writers, against 2.5 later. The first four seconds after the load refused 1,100 queries.
- **Brokers wrote 1,500 MB/s for the 700 that they received,** and went on regrouping at 1,270 MB/s after the shards had left.

## After, at `98ba7497`

It had no options but the heaps, and took 166 core-hours. It kept every promise, for 137 million writes, and paced nothing. One writer's host took 58% of its cores, and three brokers' over a quarter at times.

| Phase | The limit, as above | Half | 90% | Last | Why the last were last | n / k / d / s / i |
|---|---|---|---|---|---|---|
| Start | About 2 s | 14 s | 19 s | 34 s | The last had lost 15% to their hosts, against 3% | Indexers 49 / 2 / 0 / 4 / 44 |
| Load | About 25 s | 55 s | 55 s | 55 s | No tail. Half the cores idled under pacing | Indexers 37 / 8 / 0 / 4 / 51 |
| Steady: a write on brokers | 5 ms; about 20 with loaded tunnels | p50 **28 ms** | | p99 **90 ms** | Not traced. Writers avoided three slow brokers for a while | Writers 28 / 32 / 1 / 5 / 37. Brokers 19 / 22 / 9 / 10 / 42 |
| Steady: a query | 5 to 9 ms | p50 **43 ms** | | p99 **169 ms** | Gets are as slow as searches, so it is a wait that both share | Indexers 52 / 11 / 0 / 7 / 31 |
| Switch there | 0.1 s | 1.5 s | 2.2 s | 2.3 s | The lead-in, which may now last 1.6 s | Writers 29 / 29 / 0 / 4 / 39 |
| On objects: a write | 85 ms, and 255 at p99 | p50 **173 ms** | | p99 **353 ms** | An object gathered for 47 ms, flew for about 115 and was checked in 17 | Object logs 20 / 22 / 0 / 6 / 52 |
| On objects: a query | As above | p50 **41 ms** | | p99 **144 ms** | As above | Indexers 55 / 11 / 0 / 5 / 31 |
| Switch back | 0.25 s | 0.3 s | 0.3 s | 0.9 s | The last five were the starved writer's | Writers 27 / 32 / 1 / 4 / 39 |
| Catching up after each | At once | 0.3 s | 0.3 s | 0.3 s; 1.3 s | The last had lost 14%, against 4% | Indexers 56 / 11 / 0 / 5 / 29 |

| What the first run chose | Change | Before | After |
|---|---|---|---|
| Unordered moves | [Another service before another backend](late-services.md), and [spaced packing](heavy-uploads.md) | 48 verdicts against the backend | 4 |
| Searches beside idle cores | [Workers that take their next search, and patience](full-copies.md) | 3.1% failed | None |
| Answers | [Packed sources](packed-answers.md) | 1,716 MB/s | 924, in as many packets |
| Compiling at the switch | [A drill](warm-start.md) | 18 cores on writers | 4.8 |
| Indexers' files, while first on brokers | [Fewer merges, and later write-back](merge-bytes.md) | 796 MB/s | 375; later 737, against 973 |
| Brokers' files, in the same phase | [Merges put off](brokers-tail.md) | 1,504 MB/s | 1,072; later 1,281, against 1,169 |

## What stands in the way

**The worst shard across the switch got worse, from 774 to 930 ms.** With no move at all it is 450 ms, so these machines leave 50 ms for everything else.

- **A write waits for one service at a time.** An uploader's machine stalled twice, 3 and 12 s after the order. At the second its host took 2.4 of its 5 cores. Their 15 writers left after 420 to 470 ms, as designed. Four then waited about 400 ms more and fell back, which made all 52 unordered moves.
  Why the second service took so long was not traced. Two of the three that they chose were serving their zone's reads, at 60 to 70% of a loop. To stay under 500 ms, a late append would have to go to a second service after about 250 while the first still counts, and a segment has only one.
- **A starved writer got shards back.** It gave some up four times, and held five at the switch back, which ended 0.5 s after all others.
- **A write's median is 173 ms,** against 85. It waits for about half of its object's gathering, for the flight and the check, and for two loaded round trips.
- **Queries wait for something that gets share.** We suspect the read of the metadata, which members answer on [the loop that syncs](full-copies.md#what-sets-the-queries-p99-on-one-machine), and the slowest of 12 loaded tunnels. It was not traced.

## Wrong guesses

- That starved writers still set the worst shard. The first run had none, and moves set it.
- That halving the answers would free the tunnels. Indexers' machines spent 11% on them in place of 12, and writers' 32 in place of 34. The packets stayed as many.

## On one machine

[The manual](../docs/performance.md) has the three runs of `eb24298e`, each in turn with an older build. The aims were to hold in all three.

| Aim, in ms | Runs | Held in | What stands in the way |
|---|---|---|---|
| `storefront-half.json`: the worst shard, 250 | 206, 349, 310 | One | It has 203 to 212 with no switch. In earlier runs the first second on objects added 50: [code that is still cold](warm-start.md#what-still-stands-in-the-way), on 25 busy cores of 32. These two misses were not traced |
| Its acknowledgements on brokers, 50 | 1,444, 79, 98 | None | [The shared disk's stalls](brokers-tail.md#the-stall-before-the-switch). With all data in memory `a9a11ced` had 22, and with `archive=off` 27 |
| Its queries, 80, and none fails | 291, 72, 77 | Two | The same stalls: members' loops then wait for the disk, and every read waits for those |
| `whole-database.json`: acknowledgements no worse than `b1ee728`'s | 1,825, 26, 122, against 19, 26, 24 | One | The same disk. In memory `a9a11ced` had 15 |
| `peak-switch.json`: the worst shard with no switch no worse than 0.6.0's | None, 222, 226, against none, 526, 295 | Two | In the first pair both builds stalled for seconds, and neither reported the figure |

In three of the first runs the disk's queue reached 31 to 42, and older builds were as bad in the runs beside them. **That does not rule out that the new build's stalls are partly its own,** for instance from later write-back. Two of those runs moved shards unordered 830 and 128 times.
