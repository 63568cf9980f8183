# Segments, and the disk that others sync on

**Problem.** Indexers synced nothing, so 7.5 GB of dirty pages piled up in `storefront-half.json`. The kernel then wrote 5 GB at once, and [every sync on the machine stalled](peak-budget.md#the-stall-after-a-minute).

The first guess was that rewriting made the pile, and that small segments should stay in memory. But a deleted file's dirty pages cost the disk nothing, and six copies of a million products are over 8 GB. **The pile was the live data.** [A later entry](merge-bytes.md) lets a bounded part of it wait.

## Writing

| Option | Verdict |
|---|---|
| Keep small segments on the heap | Not built. They seldom reach the disk anyway, and the collector would copy them |
| No compound file above 256 KiB (**chosen**) | Its parts were written, copied and deleted. By its files' sizes, a fresh segment now writes 1.9 MB and not 3.0. It takes about seven descriptors and not two |
| Sync a file of over 16 MiB in pieces as it is written (**chosen**) | After a load of 625,000 products 1,138 MB were dirty, which is all. Now 120 to 240 are |
| `sync_file_range` in place of a mapping's `force` | A little better below, but it needs Linux and a native call |
| A bound on all of a folder's unsynced bytes | Not built. **While a load outruns its merges, up to 100 small segments are dirty: 700 MB a copy** |

On 32 cores the whole scenario's dirty pages then peaked at 3.4 GB, and the stall was gone. But acknowledgements now took 200 to 350 ms about every 30 s. Deleting is one cause, though [not the last](#what-is-left).

## Deleting

A probe appended and synced 16 KiB every 2 ms, beside six processes with a file of 160 MiB each. The disk was virtual and shared, with ext4 mounted with `discard`. These are two runs of each.

| Beside it | The probe's p99, ms |
|---|---|
| Nothing | 1.2, 2.4 |
| Writing, in pieces of 2 MiB | 9.0, 8.5 |
| In pieces of 512 KiB | 4.7, 6.7 |
| The same, resting four times as long as each sync took | 4.2, 6.4, at half the speed |
| By `sync_file_range` | 4.2, 4.9 |
| **Deleting the files** | **215, 109** |
| Truncating them in steps of 8 MiB first | 27, 32 |
| In steps of 2 MiB | 8.4, 7.8 |
| The same, with rests | 5.8, 6.9 |

A file that was never written back has no blocks to free, so syncing had brought this on. Both now go in pieces of 1 MiB, with no rests. Resting after a slow sync halved the probe's median beside six writers at full speed, from 4.5 ms to 2.3, and cost them a quarter of their speed. On a disk that is always busy it would starve merges and downloads.

Truncating would break a reader that still has the file open, or a copy by hard links. So only a file that every holder has let go of, and that has one name, is freed that way. Opening a new segment used to wait for any deletion, and no longer does.

## What it costs

A large merge, a download and a large checkpoint now wait for the disk, once for each MiB. Two loads side by side took 71 and 72 s here, where the processors were the limit. A disk that needs 10 ms for a sync would hold each to under 100 MB/s, which was not tried.

## What is left

**The bursts did not end.** With all of this, the scenario's disk took 330 to 450 MB/s, where it had taken 230 to 290 and one flush. Whenever its queue passed about 15, acknowledgements took 300 to 500 ms.
Their p99 from 20 to 44 s was 298 ms, against 81 for the earlier code in turn, whose flush comes after that stretch. We took it that one collapse had been traded for several bursts, but the disk has those under plain appends too.

The threads that were busy then suggest uploads of snapshots to the bundled store, which shares the disk. [Sampling each thread refuted that](peak-budget.md#who-writes-in-the-bursts), and resting between syncs left the bursts as they were.
