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

Indexers now keep the default. The first 3 s still have a p99 of about 3 s. Running queries against an indexer before it reports ready would
remove that, and is not built. Whether the full-size cluster's failures have the same cure was not tested.
