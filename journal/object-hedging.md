# Object log: second copies and the flush interval

## The problem

A write on the object log waits for the next flush, for its PUT, and for every earlier PUT that holds its segment. With PUTs of
80 ms (p50) and 250 ms (p99) and no hedge, the simulated p99 was 326 ms, and the worst shard's p99 across a switch reached 697 ms.
Requests are the bill: at S3's $0.005 a thousand, one PUT a second costs about $13 a month. The budgets are 150 PUT/s at
100,000 writes/s and 500 at 400,000.

## Options

All ran at about the same request rate, by stretching the flush interval. Each row is 40 simulated runs of 4 s on 256 shards
(`HedgeComparison` in commit afb64d3), with independent latencies, 10 ms per MiB and 0.1% errors. "Carry" means that overdue blocks ride
again in the next regular object. The last column is the worst shard's p99 in the first 2 s: the median run and the worst.

Two services at 60 MB/s, 116 to 124 PUT/s:

| Policy | Flush | Bytes per byte | p50 | p99 | Worst shard |
|---|---|---|---|---|---|
| No hedge | 17 ms | 1.07 | 138 | 326 | 305, 697 |
| Second PUT after 140 ms | 20 ms | 1.21 | 132 | 260 | 268, 361 |
| Second PUT after 100 ms | 23 ms | 1.43 | 128 | 238 | 235, 360 |
| Second PUT after 60 ms | 30 ms | 1.81 | 121 | 218 | 219, 318 |
| Carry after 130 ms | 17 ms | 1.26 | 136 | 253 | 257, 333 |
| Carry after 100 ms | 17 ms | 1.52 | 131 | 235 | 240, 301 |
| Carry after 60 ms | 17 ms | 2.09 | 126 | 215 | 220, 259 |
| Carry after 30 ms | 17 ms | 3.52 | 116 | 187 | 189, 237 |
| Carry once, in the very next object | 17 ms | 2.15 | 103 | 200 | 198, 287 |
| Always two PUTs | 34 ms | 1.93 | 99 | 186 | 193, 359 |
| **Always two, and carry after 90 ms** | 34 ms | 2.31 | 101 | 184 | 191, 255 |

Nine services at 240 MB/s, about 450 PUT/s:

| Policy | Flush | Bytes per byte | p50 | p99 | Worst shard |
|---|---|---|---|---|---|
| No hedge | 20 ms | 1.02 | 134 | 328 | 397, 526 |
| Second PUT after 100 ms | 28 ms | 1.41 | 125 | 235 | 278, 567 |
| Carry after 100 ms | 20 ms | 1.45 | 129 | 236 | 274, 352 |
| Carry after 30 ms | 20 ms | 2.97 | 117 | 191 | 213, 237 |
| Carry once, in the very next object | 20 ms | 2.04 | 103 | 195 | 222, 298 |
| Always two PUTs | 40 ms | 1.99 | 101 | 190 | 236, 325 |
| **Always two, and carry after 90 ms** | 40 ms | 2.15 | 102 | 191 | 220, 264 |

## The wrong guess

We expected carrying to win, since it costs no request, and built it first. It loses on the median: a write waits for every
earlier object, so halving the number of objects helps nearly as much as the longer flush hurts, and a copy that starts 60 ms late
seldom beats an 80 ms PUT. Carrying is good at the rare case in which both PUTs are slow, so we kept it for that, with a budget of a
quarter of the bytes.

The two PUTs use one key and one array. So the store keeps one copy, and the catalog, the cache and cleanup see one object. That also
made it unnecessary to delete redundant objects early, which would have raced with recovery.

## Latency against dollars

With the chosen policy, from `LatencyTest -Dtrials=40`:

| Services | PUT/s | A month | p50 | p99 | Worst shard |
|---|---|---|---|---|---|
| 2 | 59 | $760 | 126 | 220 | 230, 292 |
| **2** | **118** | $1,500 | 101 | 187 | 191, 232 |
| 9 | 221 | $2,900 | 131 | 229 | 262, 308 |
| **9** | **441** | $5,700 | 102 | 191 | 224, 264 |

Half the bill costs about 35 ms, and misses the p50 target of 125 ms. The simulation leaves out CPU time.

Reading was simulated too, with GETs of 25 ms (p50) and 120 ms (p99) and a cold cache. One shard reads 10 s of its writes in 0.45 s, and 64
shards read theirs together in 0.57 s, with 5.3 GETs for each object.

## What it costs, and what is not known

The service sends 2.1 to 2.2 bytes for each byte logged. A store that is short of bandwidth would be made slower by that, so
second PUTs stop when the average PUT takes over 200 ms. The simulator draws each PUT's latency independently. On S3 two PUTs of one
key may be slow together, which would shrink the gain; we have not measured S3.

## Riding in the next object

Once [the lead-in](lead-in.md) had hidden the cold start, the worst shard's p99 across a switch was simply the tail of the object log, about
200 ms. The budget limits requests and not bytes, so we asked what more bytes could buy. A small model gave the measure itself: lognormal PUTs, 10 ms a
MiB, confirmation in order, a carry after 90 ms with no budget, and 300 windows. With two services, 55 MB/s and 124 PUT/s:

| PUTs of each object | Objects that a batch rides in | Bytes sent, and stored, for each byte | p50 | Worst shard |
|---|---|---|---|---|
| 2 | 1 | 2.4, 1.2 | 93 | 174 |
| 3 | 1 | 3.3, 1.1 | 94 | 163 |
| 4 | 1 | 4.0, 1.0 | 100 | 162 |
| 1 | 3 | 3.0, 3.0 | 91 | 157 |
| 1 | 4 | 3.9, 3.9 | 93 | 151 |
| **2** | **2** | 4.0, 2.0 | 94 | 153 |
| 2 | 3 | 5.6, 2.8 | 100 | 156 |

Beyond four chances, the larger objects cost what the extra chance gains. An erasure code keeps objects small but needs several of them: by a hand
calculation, the fourth fastest of eight PUTs is slower in the tail than the fastest of four (133 against 109 ms), so it was not built.

Two and two (`01c74c3`) took the real figure with no switch from 206 ms to between 170 and 177 in most runs, at the same 130 PUT/s. It doubles the bytes
sent, and the bundled store's network was already the limit at full size. So it applies only while all services together take under 100 MB/s. We
wanted a controller that watches the PUTs' latency instead, but at a switch it would have no baseline yet.

**What it broke.** Readers that catch up fetched twice the bytes, and `CostTest` failed with 7.8 GETs an object. They now take each run from the
object with the even sequence, where two runs lie side by side. That left them better off than before: 0.5 GETs an object for one shard, against 1.0.

## Fewer services

Fewer services give each more of the budget, and so a shorter gap between objects. The model puts one service at 132 ms. On real processes, in
three alternate pairs of runs at 100,000 writes/s, the worst shard's p99 on a warm switch was 157, 156 and 141 ms with one service, and 164, 162 and
170 with two.

The cluster could keep spare services idle by itself. We left that out: it needs a shared judgement of the load, which lags, and a surge would meet
one service. That is a poor trade for 15 ms.

## Uploads and reads in one client

A reader that caught up sent bursts of 128 GETs through the thread that also signs every PUT. With 8 shards 30 s behind at 110,000 writes/s, in three
alternate pairs of runs:

| | Writes' p99 before | While it caught up | It took |
|---|---|---|---|
| One client (`853df18`) | 177, 171, 175 ms | 321, 293, 254 ms | 2.5, 2.0, 2.4 s |
| **PUTs on their own threads and connections** (`98f2fa9`) | 177, 167, 171 ms | 214, 203, 197 ms | 2.3, 1.9, 1.9 s |

At 200,000 writes/s on the same 8 cores it made no difference (317 against 333 ms, one run each), since the compilers then took the cores that were left.
