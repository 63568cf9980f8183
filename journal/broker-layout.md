# Brokers: one shared journal, regrouped late

At 400,000 writes a second over 256 shards, each broker takes about 250,000 blocks of 1 KB a second. Writing wants them
in one stream. Reading wants each shard's together, and so does freeing, since one laggard would otherwise pin every file.

The figures come from a throwaway driver: three brokers and three writing loops in one JVM, with real sockets, one shared
disk, 960-byte blocks and 255 shards. The 32-core machine was also building and testing (load average 20 to 30), so they
give directions and not ratios. Each is one run unless a range is given.

## Writing (`c4a078d`)

Direct writes, one group commit a millisecond at most, segments rolled every 2 s and trimmed 6 s later, files recycled:

| Blocks/s | p50 | p99, by 5 s interval | Cores per broker |
|---|---|---|---|
| 250,000 | 1.8 to 1.9 ms | 4.0 to 5.8 ms | 0.39 to 0.42, of which the journal thread 0.11 to 0.14 |

The cores are the broker's own threads, without the collector. Three brokers need 720 MB/s, and this disk gives synced
256 KB writes 810 MB/s through the page cache, 970 MB/s direct and growing, and 1.5 GB/s direct into existing blocks. That
decided for direct writes and recycled files. It also means little headroom: with other programs writing, p99 ranged from
22 ms to over a second, and some runs could not hold the rate. Runs with buffered writes, and with regrouping during the
load, fell in such a period and showed nothing.

## Reading (`c37364e`)

2,040 MB on each broker, none of it in the page cache at first:

| Read | Shared journal | Regrouped by segment |
|---|---|---|
| The last 256 KB of 85 shards at once | 155 ms | 35 ms |
| One whole shard | 26 MB/s | 246 MB/s |
| Every shard, 16 at a time | 187 MB/s | 1,204 MB/s |
| The same again, cached | 1,325 MB/s | 1,384 MB/s |

A shard is written at about 1 MB/s, so one laggard catches up at over ten times its rate from either layout. Reading
everything from the shared journal is slower than writing it was.

## Options

| Option | Outcome |
|---|---|
| The journal alone | Slow to read in bulk, and a laggard pins all shards' data |
| A second copy per segment at once | [Tried later](#a-second-copy-at-once). It needs 1,440 MB/s of writes, which is all that the disk has, for data that a short retention never reads |
| **Rewrite a closed file in segment order when it is old, a quarter dead, or damaged** | Chosen. One mechanism and one file format serve reading, freeing and mending, and short-lived data is never copied |
| Also read a whole file into the cache once many readers want it (`b83618b`) | Removed. 210 to 351 MB/s with it, and 187 to 279 without |
| Also send all reads for the same three brokers to one of them | Not kept. No faster cold, and 564 to 780 MB/s cached |

I guessed that cold reads were bound by seeks, hence the prefetcher. They seem bound by filling the page cache: `dd` read a
cold file at 568 MB/s through it, and at 2.7 GB/s past it.

Regrouping ran at 70 MB/s a broker with steps of 8 MiB and at 83 MB/s with 16 MiB, resting two thirds of the time. That is
below one broker's peak intake here. With a long retention at that rate, files wait in the shared layout until the load falls.

## A second copy at once

The trial commit `130e714` rewrites each journal file by segment as soon as it closes, with no rest (`-DsecondCopy=true`). It ran three times in turn with the shipped design
on an idle machine. `skewed-brokers.json` has 400,000 skewed writes a second, a laggard of four shards, and a broker that is paused and then killed.

| | Writes' p99, ms | Worst second's p99 | The laggard caught up after, s | Servers' cores |
|---|---|---|---|---|
| **The journal, regrouped late** | 16, 11, 10 | 26, 16, 23 | 1.7, 1.2, 1.1 | 6.8, 5.1, 4.8 |
| A second copy at once | 64, 106, 108 | 153, 193, 129 | 0.7, 0.7, 0.8 | 6.3, 6.8, 7.2 |

It halves a laggard's time, which was already within its goal, and costs every write four to eleven times the p99.

## Readers that catch up at peak

At `b1ee728` and 400,000 writes a second, a consumer of all 256 shards that stopped for 7 s never caught up while the load lasted, and the writes'
p99 doubled. A profile put three fifths of the brokers' CPU in `pread`. Each shard's reader asked another of the three brokers, so each broker
brought nearly every page of every file off the disk, 4 KiB at a time. The two options rejected above had each been tried alone, and need each other.

All shards, 4 s behind at 400,000 writes a second, one run each at `3a970ec` on 32 cores. The load ended 11 s after the lag.

| | Caught up after | p99 of a second, meanwhile | Brokers' cores |
|---|---|---|---|
| Three brokers, each prefetching (`-Dspread=true`) | 20.7 s | 105 to 563 ms | 3.2 |
| **One broker, prefetching** | 12.3 s | 45 to 91 ms | 2.8 |

At 150,000 writes a second on six busy cores, 2.4 million records took 6.6 s with neither, 5.8 s with prefetching, and 5.2 s with both.

So a reader of everything now gains on the peak, but only at about 1.3 times its rate, and writes feel it. Ten times would be 4 million records a second.
A reader of four shards, which is one indexer's share, is served by the regrouper: once the other shards' segments are trimmed, its blocks are
rewritten together. It read 40 s of its writes in 2.4 s.

Refilling a broker now reads the same way, in 512 KiB, which also keeps it out of the lane that takeovers use.

## Deleting files

Eleven seconds after every switch to objects at peak, writes stalled for a moment, though the brokers were idle by then. That is the retention plus
the 5 s for which a dead file waits as a spare. `/proc/diskstats` showed 2 GB/s of discards in those seconds: each broker deleted all its files at once, and the
store's syncs on the same disk waited. A broker's own syncs would wait likewise when a laggard releases a long stretch of log.

| `peak-switch.json`, alternately | p99 of that second, ms | Longest wait of the run |
|---|---|---|
| All at once (`da75f67`) | 289, 767, 867 | 320, 898, 905 |
| **1.5 files a second, unless the disk is full** (`1031c2a`) | 173, 206, 167 | 307, 260, 261 |

A merged file counts as one journal file, so 7.5 TB still go in under two hours. We first took these stalls for the disk's
[slow regime](highest-rate.md), which also begins some seconds into a load.
