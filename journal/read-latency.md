# Where a read's time goes

## The problem

Under skewed updates our search p99 was 0.82 of OpenSearch's, where the goal is half. Gets took two to four times as long as its
gets, and sorts and facets over 5 million documents 1.6 times.

## What the profiles showed, and what was done

| Finding | Change | Commit |
|---|---|---|
| A search waited for a linearizable read of the metadata, and only then left | Both go at once. The search is sent again if the confirmed state differs | `4bc3708` |
| A get was four round trips in a row: writer, metadata leader, follower, replica | The replica of a quiet shard is asked meanwhile | `4bc3708` |
| | The writer claims a tail under its epoch, and the caller checks the epoch itself, meanwhile. Two round trips are left | `6e10d06` |
| A search ran on one thread, where OpenSearch uses one for each shard | Idle lanes take segments from it, if a look at the largest segment promises enough work | `4bc3708`, `611d339` |
| Lucene's fast way through a disjunction ignores what a sort could skip, so half of a sorted search was reading prices | Sorted searches go one match at a time | `4bc3708` |
| A facet spent 36% on hashing each document's key and on decoding terms | Counts by number within a segment, and terms remembered for the segment's life | `4bc3708` |
| Each refresh made the next scored search read 2,048 norms in every segment again | The sample lasts as long as its segment | `611d339` |

No clock or lease carries any of this. Taking out the check of the epoch fails `SwitchTrapsTest` and the simulator's fixed seeds. The comparison with
OpenSearch also passed once with a helper for every 20 documents, since its catalogs are too small to be shared otherwise.

## The tail that is left

A trial build of `6e10d06` timed each stage in the race, at 500,000 documents, on 16 cores of an AMD EPYC. One run, in ms.

| Stage, each within the one above | p50 | p99 |
|---|---|---|
| At the client | 5.3 | 13.0 |
| In the gateway | 3.6 | 8.9 |
| Asking the indexer; beside it, the metadata took 2.0 and 5.5 | 3.2 | 8.5 |
| In the indexer | 1.9 | 6.1 |
| In Lucene | 1.7 | 5.0 |

Merely waking an idle lane took 0.1 ms at the median and 2 to 3 ms at the p99, and a search crosses threads about eight times. Three
suspects were cleared, with one run each. OpenSearch's p99 in the same sitting was 24.8.

| Change | p99 |
|---|---|
| None | 13.0 |
| No sharing of searches, and ZGC in the client | 13.1 |
| Indexers' heaps touched at start, on huge pages | 13.2 |
| G1 in the indexers | 12.9 |

So sharing does nothing for this p99. It is for searches that match much of a large index.

## Not built

- **Statistics cached in the gateway**, to save the survey. At full size a gateway scores six searches a second, so a word would seldom
  come twice before it was stale, and answers would depend on the node asked. Where one indexer holds every shard there is one round already.
- **Global ordinals for facets.** They must be built again at every refresh, and here each partition refreshes every 600 ms.
- **Asking a majority of the metadata directly**, which would make a get one round trip. It needs a new kind of read in the consensus layer.
- **Fewer thread crossings**, by running small searches on the indexer's loop. One slow search would then stall that node's log and its heartbeats.

With all of this the p99 is [0.46 to 0.61 of OpenSearch's](earlier-measurements.md#beside-opensearch), so the goal of half is met only on the largest catalog.
