# Answering a search in one round

## The problem

[At full size](full-size.md) a text search waited for the slowest of 13 partitions up to three times: for the survey, for the search, and for the sources that had been left out.
By arithmetic, about 60% of all searches needed that last round. A replica that stalled was left only after 25 ms or more, since a sooner hedge would have sent the dearest searches twice.

## Statistics

| Option | Result |
|---|---|
| Gateways keep the sums for a few seconds | Not built. By arithmetic, under a fifth of the peak's searches would find all their words, and a gateway does not know a query's terms |
| They keep them for any time, and check them against new counts | Not built. It takes minutes to reach 90%, and bounds the error where the promise is about age |
| **Each partition searches by its own statistics, and the gateway corrects the scores** | Chosen. Nothing is kept, so nothing lags, and it works from the first search |

Documents are spread by hash, so a partition's own statistics are nearly right. It sends two more hits than before, each with the formula of its score.
No match that it left out can gain more than the term that gains most. If that bound is below the last hit of the page, the partition is settled. Otherwise it searches again with the sums, which takes no more rounds than a survey did.

Each partition now also sends as many sources as the luckiest is likely to need: 5 of 20 in place of 3 among 13 partitions, and 10 in place of 9 among three.

These are counts from the simulator, for `match` on titles with 20 hits.

| Catalog | Partitions | Searches | No partition searched again | One round in all |
|---|---|---|---|---|
| 6,764 products of Amazon's ESCI, with its queries and those of WANDS | 3 | 629 | 615 | 546 |
| | 13 | 629 | 618 | 554 |
| 150,000 titles drawn like the retail catalog's | 3 | 1,000 | 971 | 790 |
| | 13 | 1,000 | 959 | 863 |

**What it costs.** In `PartitionBench` at 1.56 million products, with both builds at once on busy cores, the mix went from 972 to 1,039 µs, and from 1,133 to 1,151. That is the two more sources and hits.
That benchmark has no messages, so it does not show what is saved: by arithmetic, about 40% of a search's messages. No cluster has timed this change by itself, and the shares above were not counted at 20 million products, where more hits tie.

Ties are its weakness, since no bound can tell a tie from a near miss. Where most first hits tie, every partition would search twice. So a gateway goes back to surveys for an index while over a quarter of its drafts are wasted.

## Hedges

A quantile of recent waits was the first idea, but it mixes cheap searches with dear ones. One search costs every partition about the same, so **the median wait of its own partitions** is the better measure.
A partition is hedged after twice that and 3 ms, for at most one request in twenty.

The figures are from the simulated tier, with 13 partitions of six replicas, searches of 0.5 and 3.5 ms, and stalls of 20 ms on average. Each is from one run of 4 s, before hedges also began to avoid replicas that are slow themselves.

| Time stalled | Searches a second | p90 in ms, before and after | p99 | More messages |
|---|---|---|---|---|
| None | 2,000 | 6.5, 6.7 | 10.5, 10.9 | 0.3% |
| | 5,000 | 12.3, 12.1 | 15.4, 15.3 | 0.7% |
| 1% | 2,000 | 10.2, 8.9 | 30, 16 | 1.2% |
| | 5,000 | 16.0, 15.1 | 37, 33 | 1.6% |
| 5% | 2,000 | 28.5, 16.7 | 37, 32 | 2.7% |
| | 5,000 | 36.0, 36.4 | 45, 46 | 2.6% |

So it helps while there is room, and gains nothing where replicas are both busy and often stalled. Before that rule and the gateway's window of searches, it took an overload's goodput to just under the 85% that a test requires.
