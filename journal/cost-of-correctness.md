# What the fixes of 0.4.0 cost

Each bug's file in [bugs](bugs) has its own cost. This page has their sum on the scenario `one-machine.json`: 256 shards and 100,000 writes a second with queries,
switched to objects and back. Nothing was tuned.

```sh
./shardlog bench one-machine.json --no-cleanup-wait
```

Release 0.3.0 (`7389a09e`) and the new code ran in turn, three times each, on a machine that ran nothing else.

## At `4fbba076`

This commit has the budgets for connections, reads of the log, outcomes and changing columns, and searches that confirm their mapping.

| | 0.3.0 | `4fbba076` |
|---|---|---|
| Worst shard's p99 to objects, ms | 209, 200, 222 | 231, 216, 191 |
| And back, ms | 194, 201, 225 | 245, 266, 192 |
| Query p99, ms | 137, 55, 57 | 74, 72, 57 |
| Cores | 16.1, 14.9, 14.7 | 15.6, 15.2, 14.6 |

The median CPU time of a whole run rose by 2.7%. The first run of 0.3.0 failed two checks on a noisy host. The ranges overlap, so three runs show no more than that
the way back may have become a fifth slower.

## At `e5851bf5`

Indexers now share one pool of heap, and every get asks the metadata once more.

| | 0.3.0 | `e5851bf5` |
|---|---|---|
| Worst shard's p99 to objects, ms | 422, 214, 232 | 244, 230, 204 |
| And back, ms | 251, 163, 179 | 227, 187, 190 |
| Query p99, ms | 1,168, 68, 77 | 96, 202, 73 |
| Cores | 17.1, 14.7, 14.7 | 16.2, 16.8, 15.2 |

CPU rose by 5 to 7%. The first run of 0.3.0 failed on a noisy host. Our second missed the limit of 100 ms for queries, with no sign of one.

## At `c5f0bf00`

A broker now syncs twice for each append ([loss-20](bugs/loss-20.md)). [Performance](../docs/performance.md#the-switch-in-the-whole-database) has this commit's own runs.

| | 0.3.0 | Median of `c5f0bf00` over that of 0.3.0 |
|---|---|---|
| Worst shard's p99 to objects, ms | 235, 295, 186 | 1.13 |
| And back, ms | 207, 194, 195 | 1.17 |
| Acknowledgement p99 on brokers, ms | 23, 27, 14 | 1.25 |
| Query p99, ms | 93, 128, 58 | 1.50 |
| Cores | 16.0, 16.0, 14.5 | 1.04 |

0.3.0 missed the goals for brokers and for queries in one run of three, and this commit in two. In the last pair, on a quiet host, the p99 on brokers rose by 65%, that of queries by 47%, and the cores by 13%.

## At 400,000 writes a second

0.3.0 and `e5851bf5` ran `peak-brokers.json`, `peak-objects.json`, `peak-switch.json` and `peak-writer-faults.json` in turn, three times each. The host kept the machine waiting for 190 to 490 CPU-seconds in each round.
All 24 runs fell seconds behind, and so did their generators, so they compare nothing. They kept every promise about the data.
