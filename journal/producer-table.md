# Bounding the producer table

## The problem

At `b3f4009` on real processes:

- 2,800 short Java jobs each left a window of 600 receipts. The checkpoint passed a block's 32 MiB, and every writer died at each start.
- 20,480 ids dated ahead were never forgotten, and filled the table.
- One watermark stood for all forgotten producers, so churn expired every older one.
- Keys ran out at 27 bulks a second, and a replay kept a reused key's first receipt.

## Forgotten producers

| Option | Against it |
|---|---|
| Remember more | About 200 bytes of heap each in every shard, and any number can be outrun |
| A Bloom filter, or watermarks by hash | Under steady churn it fills, and is one watermark again |
| Ranges of dates, for each power of two of the last sequence | Chosen. It never misses a forgotten producer, and tells apart those that are older, younger or further on |

These were weighed by reasoning alone. The ranges make two things possible. A gateway uses the time as its sequence, which is above that of anything forgotten.
The Java client renumbers past the sequence that a refusal names. Our first plan was for it to take a new id, but a refusal is not logged: a later owner may know the
producer again and take a late copy, and with two ids both would land. Under one id the shard sees a gap.

An HTTP producer that was issued in the midst of churn, and has counted no further than the jobs around it, still gets 410.

## Checkpoints

Offsets map to positions by a constant, so a checkpoint can span blocks only at a segment's start, and the chain records how many. A block with no span would have changed both backends.
A large checkpoint that is due in mid-segment therefore rolls it.

Simulated writers spread a checkpoint over blocks of 1 KiB, so they roll more often. That made `FallbackTest` fall back twice. A probe whose spare
segment died began again with its whole limit; it now gets what is left, and the test passes.

## Keys

As objects, 262,144 keys would take about 50 MB in each shard. As rows of a ring they take 13 to 19 MB, and expiry costs only what it drops. Both figures are by arithmetic. A claim
now expires at its time, and not when it happens to be dropped, so every owner answers alike.

## A year

The whole simulator runs a few minutes of cluster time in a second, so a year was run in two parts, at `ba6809c`.

| Run | What grew |
|---|---|
| One `ShardLog` for 365 days with a hundredth of the limits: 70,000 jobs, 35,000 keys, 35,000 ids dated ahead, hourly rolls, weekly takeovers, 1.4 million entries | Nothing: the largest segment opening was 21 KB, and the last 20 KB |
| The whole cluster for 4 hours: 4 shards, a retention of 1 s, a stalled consumer, a new producer for each write, a restart every 10 minutes and a switch every 30 | Chains: 51, 58, 65 and 71 segments after each hour. The history: 112 bytes an hour, until its limit. Objects, which the consumer holds. No other part of the state |

Before, such a chain gained a segment every 3 to 5 s. A segment now lasts an eighth of the time for which cleanup has been held back. What is left grows with the bytes
that the consumer holds, and with takeovers and switches. At the target of 30 TB in two days, that would be 10 million segments and 5.5 PB in a year. Neither run had the target's rate of writes, indexers or a gateway.

## Checks

`short_jobs` and `invented_producers` pass at `792ca08`. Tests in `ProducerTableTest`, `ShardLogTest`, `BrokenShardTest` and `ChurnTest` failed with their guards taken out: the bound on receipts, the
limit on ids dated ahead, the ranges' lower ends, a claim's exact expiry, the checks of a takeover and of a durable tail, the slower rolls, the renumbering and its condition.

That also showed that our port of the test of the deleted checkpoint proved nothing: it held back the record of the checkpoint along with the link. It now fails without the fix.

On real processes, 2,280 short jobs stopped both writers of a 0.2.0 cluster. `4b264fd` started on its folder, turned green, and took the next write at position 1,377,720.
