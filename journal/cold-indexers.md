# Queries that failed only at the start

## The problem

Late builds failed up to 0.4% of the queries in the one-machine scenario, where an earlier one had failed none, and the full-size cluster
failed 4%. The first suspects were that hour's changes to hedging and backing off. But a run on a quiet machine had a query p99 of 24 ms
from 25 s on and still failed 0.2%, all with "2000 queries were unanswered". Cutting the scenario to its first 12 s showed waits of over
5 s in the first 3 s.

The first queries arrive just after the preload, at full rate, on code that has never run. Local nodes had been capped at three compiler
threads, to leave cores for the log.

## Measured

The first 12 s of the scenario, on an otherwise idle machine with 32 cores (Intel Xeon), at `f15692e`, alternately.

| Indexers' compiler threads | Failed queries | Query p99 from 3 to 6 s, ms | From 6 to 9 s |
|---|---|---|---|
| 3 | 8.6%, 1.3%, 0 | infinite, infinite, 3,523 | 2,546, 3,652, 1,504 |
| 8 | 0 | 1,969 | 132 |
| 12, the JVM's default there | 0, 0, 0 | 1,520, 304, 829 | 117, 30, 85 |

Indexers keep the default. That left the first 3 s with a p99 of about 3 s, and it needs idle cores, which the full-size cluster lacked.

## Slow appends had the same cause

An [independent check](independent-check.md) saw appends succeed after 2.3 to 2.5 s, each on an indexer that had just begun to listen. Thread dumps
of such a gateway showed its one loop running in every sample: linking method handles, spinning lambdas and loading the first use of
each endpoint, a quarter of a second of CPU or more. The timer that refuses a late append is on that loop too, and it began only after parsing.

To make it worse at will, an indexer was restarted on two cores beside 16 busy loops, and sent 8 streams of appends and 8 of other requests
from the moment that it listened. One run in each cell, on a shared machine.

| | Slowest append, s | Listens after, s |
|---|---|---|
| `b1ee728` | 7.1, 6.1, 10.9 | 11, 8, 12 |
| With the warm-up, `bbaa3a7` | **2.3**, 1.5, 1.4, 1.8 | 26, 25, 23, 21 |

In the last run the loop had 3% of a core, and the dumps showed it at ordinary work. No deadline holds on a thread that does not run.

## The warm-up

| Option | Verdict |
|---|---|
| A larger class archive | It saves parsing classes, but not linking them, building codecs or compiling |
| Real requests to the node's own port | They would write to the real log, and an empty cluster has nothing to search |
| A private cluster on loopback sockets | It would warm Netty and TLS too, but takes ports. The log's traffic warms those anyway |
| **A private cluster on one loop, with real roles and every message encoded** | Chosen, `836fe31` |

Its index was first on disk, so that the compiler would see the same kind of file as later. Once every read went through the checked
folder, that reason was gone, and a full disk could have held back the HTTP port. It is now in memory (`bbaa3a7`).

| One run each | Before | After |
|---|---|---|
| Query p50 and p99 over the first 8 s at 600 a second; 500,000 documents, six shared cores | 1,168 and 6,271 ms | 34 and 366 ms |
| The full-size scenario's query p99, and failed queries; other roles changed too | 12,952 ms, 4% | 69 ms, none |
| A restarted indexer listens, and is green (two runs) | 1.5 and 2.5 s | 2.7 and 6.8 s |
| A restarted writer listens, and is green (two runs) | 0.7 and 1.1 s | 1.2 and 1.7 s |
| `up` on two cores, and on six busy ones | 11.3 and 5.3 s | 13.4 and 13.9 s |

A second full-size run, at `4bc3708`, had a query p99 of 82 ms and no failure. A third, at `f8e9736`, sent its queries to the indexers' own gateways
and **failed 1.4%, with a p99 of 1,534 ms**. Its cause was not shown.

Four seconds do not finish the compiling: on three cores the script was still getting faster after 16 s, at 47 core-seconds. Going on until the first real
request was considered, and left out once the full-size run had passed. An indexer that gets little more than one core still had a query p99 of 1 to 11 s in
its first 20 s.

## The first searches of a large catalog

A cluster with 1.55 million products in each partition refused searches in its first two seconds, at a fifth of its peak. In about four seconds, an indexer's optimising compiler took 4 core-seconds, and its searches 2 to 3 more than usual.
`PartitionBench` with its caches emptied gave the same: 500 searches took 2.6 core-seconds, in place of 0.5. Numbering the facets' terms was 31% of that, and loading columns, peaks and postings 10, 9 and 7%.

Loading these ahead needs to know what will be searched, and no one of them is most of the cost. So the work stays, but its backlog no longer counts as an overload: for an indexer's first 4,000 tasks, or 4 s of all its workers if that is sooner.

One indexer on four quiet cores, with 600,000 products and 8,000 writes a second. The other roles shared busy cores. One run each.

| Searches refused | The first 6 s, at 350 a second | At 1,500 | At 2,200 |
|---|---|---|---|
| Before, with two workers | 22% | 5.7% | 8.4% |
| A cold backlog is a burst, and [text is cheaper](search-cost.md#a-fourth-pass-from-a-profile-at-full-size) | None. The first second's p99 was 1.4 s | None | 13% |
| Also three workers | None, and 1.0 s | None | None |

- With 900,000 products and 900 to 4,000 searches a second, the first and last builds refused 75 and 50% at the start, and then 31 to 56% and 49 to 67%. In the latter run changes lagged up to 16 s, against 5.
  Its generator ran 184 ms late on starved cores, so that may not be the workers' doing, but **a flood has no clean run with more workers.**
- In simulated time, a first second that is five times as slow had 47% of four seconds' searches refused, and now has none. At six times it still has 1.8%, and messages nearly double, probably by late hedges to busy replicas.
- The first seconds are as slow as before, and a catalog that is loaded into indexers that are already warm gets no such allowance.
