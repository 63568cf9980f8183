# Searching 60 sets of replicas

## The problem

With 120 indexers and two replicas, a search asks 60 sets, and waits for the slowest. The full-size scenario sends 2,500 searches a
second from its first moment, to JVMs that have compiled nothing. On a quarter of that cluster the query p99 was 166 ms. At full size,
57% of queries failed, although the indexers' machines were a third idle.

## What we tried

Each row adds to the one above. Runs are cold, and one of each.

| Change | Commit | Quarter size, p99 | Full size, failed |
|---|---|---|---|
| None | | 166 ms | Not run |
| Ask each set for its likely share of the hits (4 of 20), and again if its last one makes the cut | 1d85982 | 64 ms | 57% of 90 s |
| Hedge at most one request in ten; two partitions to a set instead of four | b88c3d0 | | 40% of 90 s |
| Retry refusals with backoff, and at one replica at a time | e91e0d3 | | 4% of 240 s, and it recovered under load |

The second quarter-size run also had the snapshots spread out, so its gain is not that of the shares alone.

For the hits we rejected OpenSearch's two phases, first ids and then documents. They need each replica to keep its view of the index
between the phases, with a timer to free it. Asking for a share keeps no state, is exact, and takes a second round in about 2% of
searches. It needs ties to be shared among the sets: before, the first set supplied every hit of every filter.

## The wrong guess

We blamed hedging and the cost of each Lucene segment, since a profile of a healthy indexer showed those. Bounding both helped a little.
A profile of the one pair that lagged showed the cause: its loop spent 83% of a core decoding and refusing searches. A replica that lags
by 3 s refuses at first, and every waiting search then asked both replicas again ten times a second. The loop that was to read the
log was busy saying that it had not read the log. The same cluster had no failure once it was warm, which hid this twice.

## What is left

Indexers now [warm up](cold-indexers.md) before they are ready, and refuse a search that has been queued for 2 s. The work of a search still grows with the
number of sets.
