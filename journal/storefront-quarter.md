# A quarter of the storefront, after the first speed work

**Question.** Cheaper [searches](search-cost.md), [segments](segment-format.md) and [HTTP](http-client.md) were each measured alone. What do they gain in a whole cluster, beside pacing and the metadata's archive?

**Method.** 50,000 writes and 1,250 queries a second on the retail catalog of 2 million products, with six indexers, through a switch to objects and back. One machine of 32 cores ran nothing else.
0.4.0 (4a0aa5b3) and 26b3da5f ran in turn, three times each. The latter lacks the [quicker gets](apply-thread.md).

| | 0.4.0 | 26b3da5f |
|---|---|---|
| Indexers' cores | 15.0, 14.8, 15.2 | 11.5, 11.4, 11.4 |
| Writers' cores | 3.7, 3.5, 3.7 | 4.4, 4.4, 4.5 |
| The metadata's cores | 0.8, 0.8, 1.1 | 1.2, 1.1, 1.2 |
| The generator's cores | 3.5, 3.5, 3.2 | 2.6, 2.5, 2.6 |
| Query p99, ms | Infinite, 2,250, 1,230 | 791, 986, 1,390 |
| Failed queries, % | 1.3, 0.31, 0.04 | 0.07, 0.11, 0.26 |
| Until text is searchable, worst second's p99, s | 12.9, 8.5, 12.2 | 5.4, 5.0, 5.6 |
| Until a price shows, p99, s | 5.7, 5.1, 4.3 | 2.8, 3.2, 3.8 |
| Worst shard's p99 across its switch to objects, ms | 555, 2,090, 379 | 405, 450, 281 |
| Attempts for each write | 1.00, 1.00, 1.00 | 1.02, 1.03, 1.06 |
| The generator's lateness, p99, ms | 362, 2,261, 45 | 54, 56, 32 |
| Time that the cores waited for their host, s | 151, 126, 1 | 41, 48, 5 |

**Every run missed its checks.** The first two of each version also reported a broken promise. Which one was not kept, but those four are exactly the runs in which the generator passed its limit of 50 ms of lateness, which counts as one.

With the quicker gets (003e7f87), by the same method:

| | 0.4.0 | 003e7f87 |
|---|---|---|
| Query p99, ms | 3,836, 2,041, 1,480 | 385, 904, 786 |
| Failed queries, % | 0.65, 0.23, 0.06 | 0, 0.16, 0.07 |
| Until text is searchable, worst second's p99, s | 9.3, 9.0, 6.1 | 4.4, 6.3, 5.6 |
| Until a price shows, p99, s | 6.2, 5.8, 3.1 | 2.5, 4.0, 3.6 |
| Indexers' cores | 15.0, 15.4, 15.3 | 11.6, 12.0, 11.7 |
| Writers' cores | 3.7, 3.8, 4.0 | 4.7, 4.7, 4.6 |

The indexers' cores went to searching (3.4), applying (2.3), the event loop (1.6), HTTP (1.2), the compiler (0.9), inverting (0.6), the collector (0.5) and merging (0.4).

**Wrong guess.** A quarter less CPU for the indexers was expected to end the tail. In the one pair with a quiet host, the new code's query p99 was no better, although the machine had 9 idle cores on average.

**Leads.**

- Every kind of query has a p99 of 0.5 to 2 s, filters too. That looks like stalls, and not like the cost of a search. Plot the waits by second.
- The optimising compiler takes 1.3 cores on writers and 0.9 on indexers, from 20 s to 100 s.
- The extra attempts suggest that feeds were paced, and a paced run does not count toward the peak. Writers' CPU has grown by a fifth, for a reason that is not known.

## What ended the tail

With the [JVMs' defaults](jvm-defaults.md), the [path of a query](query-path.md) and the apply thread's changes (cf88aa7c), the same load passed every check in three runs of three, with a query p99 of 22 to 23 ms.
[The manual](../docs/performance.md#a-shops-storefront) has those runs. They were on faster machines than the ones above, but 0.4.0 did no better there.
Part of the gain is the benchmark's own: its nodes now share its session, so Linux no longer starves the generator and the indexers. 0.4.0 ran with its own `bench`, and so without that.

## Twice that load

`storefront-half.json` failed its six checks of waits in six runs of six, and the generator ran late. No query failed. Times are in ms.

| | cf88aa7c, paced | 9dc30ba6, not paced |
|---|---|---|
| Query p99 (limit 50) | 422, 559, 370 | 441, 251, 247 |
| Acknowledgement p99 (25) | 316, 48, 110 | 59, 49, 76 |
| Worst shard across its switch to objects (250) | 1,303, 339, 348 | 453, 468, 347 |

The nodes took 22 cores and the generator 4.4: searching 5.4, writers 4.1, applying 3.3, the indexers' loops 1.7, inverting 1.2 and merging 0.8.
