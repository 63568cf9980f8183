# Restore and reindex

## The problem

Undoing a bad price feed meant reading 67,338 records of the log by hand, and a reindex under a live feed gave wrong stock in 2 runs of 10.
The log had all that was needed, but a snapshot was swept 10 s after the next, and a deleted mapping after 5 minutes.

## How it works

1. The coordinator pins a partition's snapshot as a **base** once a period (`Bases`). Sweeps spare bases, and the log is kept from the newest one that is older than the retention, in [running time](running-time.md).
2. A gateway bisects each shard's log for the instant, and stores a job in the commit that creates the new index (`JobPlanner`). The job holds its bases and log.
3. An indexer opens the base in a scratch store, and replays the one index by the replicas' own rules (`Replay`). It inverts nothing. The gateway reads its documents in pages and writes them to the log (`FirstCopy`).
4. A reindex then reads the ids that have been written since, gets each document, and writes it whole or deletes it (`Follower`). Its last round runs while the alias is [held](changing-names.md).

Every write is a whole state, so repeating one is harmless. A runner stores which shards are copied, and its heir does the others again.

## Options

None but the chosen ones was built or measured.

| Question | Options | Why |
|---|---|---|
| Who fences a runner that was only paused? | A named producer; **a new version of the aliases** | A name sends one request at a time, and does not notice that the target was deleted, which a late write would bring back. Writers already refuse older versions, and a deletion raises the version too |
| Where is a deleted mapping? | In the archive, kept for the retention; **in the metadata** | The archive would grow to 170,000 objects, and be searched across timelines and moves of the bucket. The price is a limit: the last 1,000 deleted indexes, with 200,000 fields together |
| Who pins a base? | The commit that publishes the snapshot; **the coordinator** | An idle partition publishes nothing, and would hold its log for ever. Only the snapshot from which replicas crossed a gap is pinned by the upload that replaces it, since it has writes that the log lacks |
| Which base is early enough? | By its date; **by its positions** | A wrong date would give a wrong index. The date decides only where cleanup has taken every record before the instant |
| How does a reindex follow? | Log the feed's writes again; **copy the documents that they name** | An `add` that is repeated counts twice, and a condition or a rejection would turn out otherwise in the new index. Copying costs a get for each document, but only one for a busy document in each round |
| Short retentions | Always keep bases; **from 2 minutes** | Snapshots are a retention apart there, so bases would double the log that it is chosen to free. The first threshold, 30 s, would have broken the goal that cleanup follows within 30 s |

## What it leaves

- Nothing scrubs a base. A damaged one gives way to the one before it, and the oldest has none.
- A replay sees only its own index, so it can differ from the replicas in a shard that has held as many documents as it can.
- One gateway writes all of a job, from at most four replays.

## Measured

A default local cluster with 500,000 documents of about 550 bytes, on 8 cores of a machine whose other cores were busy. Four feeds each sent 10 `set`s every 20 ms or so.
Each cell is one run: how long the step took, and the p99 of the feeds' acknowledgements meanwhile.

| Step | One replay, pages of 512 KiB, all nodes on all cores | Two replays, pages of 256 KiB, indexers on five cores of their own |
|---|---|---|
| Only the feeds, early and late in the run | 36 ms; 7.6 ms | 32 ms; 12 ms |
| `load`, the second time | 14.8 s, 28 ms | 18.7 s, 40 ms |
| `restore` from the start of the log | 20.3 s, 34 ms | 16.0 s, 52 ms |
| `restore` from a base | | 13.0 s, 48 ms |
| `reindex` | 23.1 s, 22 ms | 15.0 s, 26 ms; the longest wait 52 ms |

One replay was slower than a load, probably because the target's indexers idled while it applied a shard's log. So a partition's shards are now divided among the indexers.
That and the smaller pages were not timed apart.

**The goal of at most doubling the feeds' p99 is missed:** it is about four times that of the warm, idle cluster, and somewhat above that under a load. A job goes as fast as the indexers take its
writes, and nothing slows it for the feeds' sake. A rate that follows the writers' waits is untried.

Smaller pages were tried with 200,000 such documents and the same feeds, in two clusters of three rounds each, on cores that other work kept busy. The second cluster did not repeat the first one's gain, so nothing was changed.

| Pages in flight for each replay | Seconds | The feeds' p99, ms |
|---|---|---|
| Only the feeds | | 19, 29, 12; 15, 15, 28 |
| **4 of 256 KiB** | 9.2, 6.4, 5.3; 7.0, 4.8, 8.4 | 45, 69, 19; 25, 22, 32 |
| 1 of 256 KiB | 11.5, 8.5, 6.6 | 33, 48, 19 |
| 4 of 64 KiB | 9.5, 8.3, 7.3; 8.2, 7.9, 8.3 | 32, 25, 24; 23, 23, 34 |
| 2 of 64 KiB | 10.4, 8.3, 10.1; 9.9, 8.8, 11.6 | 25, 28, 23; 52, 15, 28 |
| `load`, with the start of its JVM | 11.4, 10.4, 14.7; 12.5, 12.5, 11.4 | 26, 21, 32; 26, 47, 34 |

On 8 cores of its own, the feeds' p99 was 22, 11, 17 ms alone, 30, 25, 31 during a restore, and 31, 27, 25 with the smallest pages. A restore took 6.6, 5.6, 5.7 s, and a load 10.8, 9.7, 10.2.

The outside checker's `restores` passed its one run, with 5 kills and 7 pauses in 3 reindexes and 3 restores.
