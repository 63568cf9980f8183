# The peak at full size, before and after 0.8.0's work on speed

**Question.** [The last run](where-the-time-goes.md) was followed by a rule that moves shards off slow writers, and by many fixes whose cost was never timed. It also had a retention of a minute, which hid a fault.
What do the worst shard and the queries wait for now, as shipped, on at most 400 cores of indexers? One machine cannot hold a tenth of this load.

**Second question.** Does the same run, after the changes that the first one chooses, keep the worst shard within 500 ms and fail no query?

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
