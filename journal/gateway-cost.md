# What a query costs on its way

## The problem

In `storefront-half.json` the gateways took 2.6 cores for 2,500 queries and 640 reads of the log a second, against a budget of 0.9. The indexers' loops took 1.4, against 0.7.
[An earlier pass](query-path.md) had trimmed the code, and found the profile flat.

## Method

Four cores of a machine whose others were full, so its speed drifted by about 10%. A cluster of 15 processes did not fit: with the quick compiler it took 3 cores for 100 writes and 30 queries a second.
So all nodes ran in one JVM, on real sockets and disks: three writers, three members, and three partitions with 4,000 products in all. The mix was the storefront's, without writes unless they are named.
Figures are µs of processor time for a query, by the kernel's count for each thread, and include the thread's idle work. They are higher than a quiet machine's.

## The cost depends on the gateway's load

One gateway, after 100,000 queries, when 98% of its Java samples were in optimised code:

| Queries a second | Gateway | Its wake-ups for a query | Indexers' loops | Members |
|---|---|---|---|---|
| 400 | 1,057 | 2.6 | 793 | 751 |
| 1,000 | 593 | 1.3 | 438 | 260 |
| 2,590 | 265 | 0.4 | 203 | 70 |

Part of that is the whole machine being busier, since a search worker's cost halved too. So the load was then held at 1,400 a second, and only its spread was changed, by turns in one process:

| Gateways | Their cost | Members |
|---|---|---|
| Six | 802, 797, 781 | 201, 211, 197 |
| Three | 684, 729, 717 | 212, 216, 211 |
| **One** | **511, 458, 441** | 175, 166, 167 |

No method of a gateway has over 3% of its samples, and the kernel has a quarter. A query runs much code once, so the likely cause is cold caches and branch predictors. No counters were read to confirm it.

**So the Java client now fills one gateway before the next.** It used to spill at 600 reads a second or 16 unanswered, and a gateway called itself busy at 700. It now does so when its loop uses 70% of a core, which holds for any mix and processor.
Waits for a core do not count: spreading would add to them. A consumer's reads go to one other gateway, which packs pages of up to 256 KiB on its loop.

What it costs: a pause or the death of that gateway meets all of one client's reads, and the next gateway has run only its warm-up. Clients behind a load balancer, and many small ones, gain nothing.

## The checker's reading of the log

With up to 320 such reads and 600 queries a second on two gateways, they had about 15% of the samples, or 160 µs a read. The scenario's 640 have far larger pages, and went to six gateways. By estimate they are 0.2 to 0.4 of the 2.6 cores.
A quarter of a read was the hop to a worker and back.

## What failed

| Idea | Result |
|---|---|
| Loops nap for 1, 2 or 4 ms between turns, so that events gather | Gateways, in ms a second, four runs each: 413 to 483 without, 411 to 466, 407 to 459, and 355 to 451. Indexers' loops: 278 to 309 without, and 241 to 272 at 4 ms. That is a tenth, for 4 ms at every hop |
| A gateway begins its reads in batches, every 3 or 5 ms, so that each indexer gets several in one write | At 1,000 a second: 565 and 461 without, 587 and 557 at 3 ms, and 529 and 526 at 5. Committed as "Begin a busy gateway's reads in batches", and taken out by "Begin each read at once again" |
| Both, at 1,400 a second on one gateway | 405, 422 and 425, against 511, 458 and 441. The median wait rose from 8 ms to 13 |

The wrong guess was that wake-ups are the cost. Taking away two thirds of them saved a tenth. A busy loop batches by itself, and frames of one turn already share a write.
Indexers do not parse a query again, unless it needs an analyser or their mapping is newer, and no source is parsed on the way.

## No traps means no intrinsics

8% of a warm gateway's samples were in `Unsafe.allocateInstance`, called from optimised code. Under `-XX:PerMethodTrapLimit=0` every capturing lambda was allocated by a native call. With a limit of 1, one run each:

| Limit | Queries a second on the four cores | Gateway | Search workers | Indexers' loops |
|---|---|---|---|---|
| 0 | 2,071, 2,044 | 317, 320 | 586, 609 | 240, 250 |
| 1 | 2,403, 2,406 | 263, 267 | 529, 526 | 225, 223 |
| The JVM's own | 2,205, 2,131 | 283, 288 | 552, 570 | 240, 247 |

## Reads of the metadata

When the leader took over 0.2 s, every get and search raced it against all writers and indexers, the brokers and the bucket. A leader is mostly slow because the cores are full.
In the overloaded runs the listings of the bucket alone took about a sixth of all processor time, which kept it slow.
Callers now share one read, with one timer, until a question leaves. The nodes are asked ten times a second until they have once been quicker than the leader.
A get asks twice, for its name and its tail, and so never counted as a lone caller, who is spared the gap of 2 ms. It now does: a lone get's median went from 2.1, 2.1 and 2.1 ms to 0.5, 0.6 and 0.9.

Not built: a follower's request would prove the leader's term to one of three members, and spare the round of Raft. With few gateways there are few rounds to spare.

## Gets

At 390 writes a second in each shard, a replica is nearly always behind the tail. So a get cost a poll of the writer out of turn, and a round of applying.
The writer now looks through the shard's last 30 ms, or 48 KiB, and claims the position from which no write has the get's id. A replica is past that already, unless the id is hot.
The argument is that of `Preview`, on the other side of the wire, so no model changed.

Not built: never hurrying on a busy log. It saves the same, and makes a get wait 5 ms longer.

## Polls

Every indexer polled every writer a hundred times a second, because the balancer dealt shards out in turn and a partition is a run of them. Writers now get runs too (`Homes`).
By arithmetic the scenario's 3,600 polls a second become 1,200 to 1,800, and with 40 writers and 13 partitions an indexer polls 4 writers in place of 35 or more.
A written shard moves only when the balancer would move one anyway, so an existing cluster comes near this only as writers are added or come back.

What it costs: a slow writer now holds back half of one partition, and not a sixth of each. A replica that catches up draws on two writers' caches.

This and the gets' change were timed together, in turn, with three writers, 25,000 writes and 350 queries a second, four fifths of them gets. That is half the scenario's writes for each shard.

| | Polls a second | Indexers' loops, ms a second | Applying | Writers' loops |
|---|---|---|---|---|
| Neither | 511, 622, 575 | 233, 234, 244 | 203, 205, 208 | 319, 318, 332 |
| Both | 384, 413, 447 | 210, 224, 226 | 194, 203, 202 | 307, 326, 329 |

So a quarter of the polls went, and 7% of the loops' time. That is less than the arithmetic, since a poll of a writer with no news waits there. Timed apart, one run each, neither rose above the noise.

Not built: a stream in place of polls, which would save the requests and no answer; and a slower pace, since prices must show within 50 ms.

## Trimming

Patterns for index names, counts and the token's header, a copy of the query's tree, and a second lookup of the indexes were together about 4% of a gateway's samples. They are gone, and the gain is below the noise here.

## The whole cluster

On 32 quiet cores, with the client's change, the shared reads, the gets and the compiler's limit, and with much other work, `storefront-half.json`'s gateways took 1.75 cores in place of 2.6. **The budget is 0.9.**
The indexers' loops rose from 1.35 to 1.65, against a budget of 0.7, while failed queries fell from 9 to 22% to under 3%. `Homes` and the trimming came after those runs.

No one part of those loops is large. Encoding answers is the largest, at a fifth of the Java samples. It could move to the worker that has the hits in its cache.

## What a tester tried

A tester, a model, checked about 20,000 gets and searches on real processes against what had been acknowledged before each. There were hot ids, `_mget`s of up to nine, alias swaps, index drops and a switch, while writers were paused or killed, and indexers and the metadata paused or slowed. None was stale.
At 300 reads a second, the Java client failed none when its busiest writer was paused or killed, twice each. The worst waited 1.1 s. `Homes` was in use in one run, and its moves were only read.
