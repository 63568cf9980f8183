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
