# Reading the log, its producers and the cluster's time

Read at `ef540a3`: `core/log`, the writer, `ClusterClock`, `Trimmer`, `ShardQueue` with `Delivery` and `Router`, `ProducerPool`, `IdempotencyKey`, `DropFinisher`, and every use of a
segment's offsets. We found no way to give a position twice, and no misreading of a checkpoint of 0.2.0.

## Found and mended

Each has a test that failed without its mend.

| Fault | Mend |
|---|---|
| If the cluster's time fell back by ten years, as on one machine whose clock is reset, a sweep dropped every producer as made up and left no range. Resends were then logged twice | "Far ahead" goes by the shard's time, which never falls |
| A misdated watermark of 0.2.0 was lowered, which let in the resends of the ids that it had covered | Those ids are refused while they are dated ahead. The checkpoint has one more field |
| With one of three machines down, another gave three of the five clocks | At most two sources on a host |
| With two sources silent, two wrong clocks moved a node's time | A silent source votes for the last median |
| A Java producer failed for good when its id seemed dated ahead | It waits. A new id would let a late copy land as well |
| It also failed for good under a watermark of 0.2.0, with nothing in doubt | It takes a new id, since the old one is refused for ever |
| A renumbered pipeline was stuck on a later owner whose ranges left its date out | An unknown producer with a window of 1 is taken |
| A gateway kept for 12 hours the ids that it had dated before it knew the time | It drops those that lie ahead |
| A planned switch made every write wait for all of a writer's checkpoints | `CheckpointPacer` |

The last was measured on real processes, on a busy machine, once each: one writer, 8 shards, and the longest wait of a call that writes to all of them.

| Keys in a shard | Commit | To objects | Back |
|---|---|---|---|
| None | `2db4c2a` | 44 ms | 30 ms |
| 250,000 | `2db4c2a` | 892 ms | 454 ms |
| 250,000 | The change of `7e6adce` | 143 ms | 157 ms |

We also weighed releasing by the old segment alone until the new one's checkpoint is durable. That changes the bridge, and writes would still queue behind the checkpoints on a shared connection.

`Probe`'s check of the bytes, a writer's limit on keys and `DropFinisher`'s misdated mappings now have tests, which failed with those guards taken out. So did the port of the test of the deleted checkpoint.
The present layout of a checkpoint is pinned by its bytes.

## Left

- A producer that a shard has forgotten while its write is in doubt fails, and so does an HTTP one that cannot be told from its neighbours. With 48 producers to a shard, a new one for each call of half the
  pipelines and three times the clock faults, 36 of seeds 20000 to 20299 failed. In 24 a Java producer had expired so. In 11 an `_append` was refused; we did not read those statuses. In one a drop was logged twice, which indexers ignore.
- An id under a misdated watermark is no longer refused once its date has come: [loss-28](../bugs/loss-28.md).
- A pipeline that renumbers just before a takeover runs out of patience if the new owner still knows it.
- A takeover's checkpoints are not paced, and it may replay 16 times their size.
- With a retention of seconds, each roll writes the whole table of keys again.
- We did not find why health was only yellow while a shard took no write under one-way cuts. That became [wrong-29](../bugs/wrong-29.md).
