# The acknowledgements' tail on brokers

**Problem.** On one machine with one disk, the p99 on brokers was 62 to 697 ms in `storefront-half.json`, against 50, and 55 to 442 in `whole-database.json`, against the first release's 20 to 30.

**It is the disk.** At `a9a11ced`, on 32 quiet cores:

| p99, ms | As shipped | All data in memory | `archive=off` |
|---|---|---|---|
| `storefront-half.json` | 83, 171, 92 | 22 | 27 |
| `whole-database.json` | 442 | 15 | |

## A write's stages

A trial build timed each stage. It also switched each option on and off every 400 ms, by the wall clock and in all processes at once, so that both sides of a comparison met the same disk and the same compilers. Each of these is one run, on 14 cores of a machine whose other cores and disk were in use.

| Run | Load |
|---|---|
| A | `whole-database.json`'s 100,000 writes a second with no indexers |
| B | The same with a retention of 48 hours and three object logs, at a quieter time |
| C | `storefront-half.json` at 0.35 of its rates, which fills 11.4 of the cores |

| Mean; p99, ms | A | B | C |
|---|---|---|---|
| The client's call | 11.5; 30 | 6.8; 13 | 15.0; 47 |
| At the writer | 8.6; 22 | 5.4; 11 | 8.7; 30 |
| Waiting for the beat | 2.5; 7.5 | 2.1; 4.0 | 0.2; 3.5 |
| A broker's answer | 4.4; 14 | 2.3; 7.2 | 5.5; 21 |
| Of that, the journal; its write and sync alone | 2.4; 8.3 and 1.4; 4.9 | 1.4; 5.2 and 0.9; 3.8 | 2.5; 11 and 1.0; 4.5 |
| The receipts | 1.2; 5.5 | 0.6; 2.1 | 1.4; 7.0 |
| Waiting for a round of notes to begin | 0.2; 2.4 | 0.0; 0.2 | 0.3; 4.6 |
| The round | 2.2; 7.4 | 1.1; 3.4 | 2.9; 12 |

**The limit.** A write needs two syncs in a row, or three while the disk is quick and receipts do not [overlap](beat.md#the-overlap). Here, on ext4 without a journal, a sync is three requests in a row: the data, the inode and a flush. A file that grows adds a fourth.
Each sync also waits for half of the one under way. So a slow disk costs a write about ten times its wait for one request, and cost twelve while rounds of notes waited for each other. For a p99 of 50 ms, a request may take about 3.
Writers' pauses took at most 17 ms and under 0.2% of the time, and rolls and checkpoints did not show among their long tasks.

## What was kept

| Change | Gain, alone | Cost |
|---|---|---|
| **Two rounds of notes at once** | Nothing in A. In the simulator, the p99 falls from 17.9 to 14.3, 42.5 to 37.9 and 111 to 101 ms where a sync takes up to 4, 12 and 30 ms | 1 to 80% more notes, the most on the slowest disks |
| **A growing journal file is read through the page cache** | B: the journal's p99 from 6.4 to 4.0 ms. Beside two readers that never rest, a commit takes 0.8 ms and not 3.8 | None seen |
| **The prefetcher reads backwards** | B, in steps of 512 KiB: the journal's p99 from 5.7 to 4.3 ms, and a round's from 3.8 to 3.0. The steps stayed at 1 MiB, which was not timed | A cold file loads at 1.3 GB/s, and not 2.7 |
| **The slow beat begins at 12 ms, not 8** | A, with no slow beat at all: the call's mean from 12.1 to 10.7 ms, and its p99 from 32 to 28. Nothing in B and C | Up to twice the rounds while answers take 8 to 12 ms |
| **A busy broker puts merges off** | It writes a byte once and not twice, and reads it twice less. That was 5.7 GB of 17.3 in `storefront-half.json`. Counted in `LongHistoryTest`, and not timed alone | Below |

None changes a message, a file or what a release waits for. `witness.pml` already let the writer tell further positions while earlier notes were unconfirmed.

**The lock.** On ext4 a direct read shares the file's lock, and a direct write at its end needs it alone. A turn of the archive read one block from each frame of the open file, hundreds in a row, and commits waited until the readers let go.
A reused file is still read directly, since reading ahead would fetch its old bytes, and overwriting shares the lock.

**Merges.** A broker that takes over 18 MB/s leaves old files as they are until somebody reads them, its load falls, or their extents pass 2^18, which is about 30 MB. With 64 shards at 50 MB/s that is three hours, so under the default of two hours on brokers most bytes are never copied.
**With 256 shards on each broker and no bucket to move them to, it only puts the work off by about 40 minutes.** The first reader of one shard's history gets about [26 MB/s and not 246](broker-layout.md#reading-c37364e) until the files are merged, and so may a refill; neither was timed again.
Damaged files, and dead blocks that are overdue, are rewritten as before. Where merges are skipped, a broker's disk does half the writes. The bill prices neither those nor notes, so it does not change.

## What was not

| Option | Result |
|---|---|
| Short time slices for the threads that writes wait for ("Run the write path's threads in short turns", taken out by "Take the short turns out again") | In a chain of eight threads beside busy ones, slices of 0.4 ms took the p99 from 8 ms to 1. In C they took the call's p99 from 42 to 51, since a writer's loop was preempted in mid-turn: it had 2.7 times as many tasks of over 3 ms. Slices of 1.6 ms changed nothing in A. Between processes of different sessions they do nothing at all |
| Under a short retention the archive waits longer for cleanup ("Leave to cleanup what it takes before the archive is due", taken out by "Copy to the bucket as before under a short retention") | It spared the copy while segments last under 22 s, where that is 15: 73 MB/s of the store's writes in `whole-database.json`. Only scenario files have such a retention, so no operator would have gained |
| Three rounds at once ("Let three rounds of notes overlap") | 4 to 10% less again in the simulator, for up to 30% more notes. At full size those are 33,000 packets a second already |
| Hedging a round after 5 ms, not 20 | On seven full cores, a p99 of 84 ms against 78. Stand-ins share the disk, and a takeover is less sure to hear them |
| Brokers always answer early | 0.9 ms off the median in A, and nothing in C, for three more messages a round |
| `fallocate` for journal files | Three requests in place of four: 0.47 ms against 0.58. Not built: it needs a native call, and blocks that the accounts of a full disk cannot see. Writing zeros first would double the bytes |
| Direct writes of notes | As many requests, and as long |
| A journal that writes through the page cache, so that the archive reads nothing | 0.68 ms a commit against 0.58. Not built: after a failed sync, a restart would find blocks in the cache that are on no disk. It is the next thing to try, with a start that scans past the cache |

**Wrong guesses.** That the wait for a round in flight was large: on a quick disk it is 2% of a write. And that a p99 of 300 ms in A was the product's: it came with 4.6 GB of discards, in which this cluster freed nothing that we know of.

## What stands in the way

The archive still reads every byte on each of three brokers, and a bundled store writes it a fourth time to the same disk. Without indexers that does no harm: B's p99 was 13 ms. With them the disk's queue passes 15 for seconds, and no chain of ten requests then meets 50 ms.
Whether the reads or the store's writes matter more is not known.

### The stall before the switch

At `59a36332`, three runs of three stalled at seconds 38 to 41 of `storefront-half.json`. Six short runs at `acbeab66` looked for the cause, on 32 cores of one virtual machine, with no switch. Each sampled the disk and every thread's bytes each second, while another process synced 4 KiB every 20 ms.

| One run each, in order | Starved, s | Seconds in which that sync was slow, after the ramp | Its mean then; otherwise, ms | The worst second's ack p99 then, ms | A burst during the preload, ms |
|---|---|---|---|---|---|
| Unchanged | 528 | 30 to 34 | 5 to 17; 2 | 242 | 17 to 27 |
| Indexers' folders in memory | 810 | 37 | 19; 3 to 6 | 283 | 12 to 21 |
| The store's folder in memory | 122 | None up to 51 | 1.0 throughout | | 9 to 14 |
| The load begins 14 s later | 8 | 63 to the end, which is 49 of the load | 7 to 11; 1.0 | 149 | 16 to 30 |
| **No product:** the first run's bytes each second, as six direct appenders | 0 | 47 to the end | 2 to 8; 0.3 | | 3 to 6 |
| Unchanged | 93 | 46, and 49 to the end; also late in the ramp | 4 to 7; 1.3 | 152 | 7 |

**The stall keeps no time of the product's, and the disk has it with no product.** At its worst the disk completes under half of its usual requests and a quarter or fewer of its flushes, at no more MB/s. Nothing is discarded, and dirty pages stay level at 3.5 GB.
No thread's bytes rise in every stall: the store's were level or fell in three of four, and the indexers' copying rose in one and fell in two. That speaks against snapshots, the archive's pace and `WriteBack` as its trigger, so nothing was changed.
It fits a host that writes back its own cache, as [before](peak-budget.md#who-writes-in-the-bursts), which cannot be seen from inside. Fewer bytes may put it off: the run without the store's writes had none, though one second's p99 was 136 ms for another reason, which was not found.
In the least starved run, the seconds' p99 was 19 to 29 ms in 23 of the 25 sampled seconds before the stall. A real disk was not tried.

**The run with indexers in memory broke one of `bench`'s promises, and the script did not keep which.** From second 42 its acknowledgements took up to 11 s while the disk's queue was short. It was the most starved run, and one promise is that the generator keeps time, but that is a guess. A repeat, starved for 5 s, kept every promise and had no stall up to second 51.
A later run at `c388aa28`, beside 44 busy loops for 70 s, waited up to 57 s and broke that promise alone.
