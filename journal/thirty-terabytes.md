# Thirty terabytes of history

## The problem

The benchmarks keep seconds of log, and the target keeps 35 hours: 56,064 segments, and on each of twelve brokers as many files, with
3.6 million extents. `LongHistory` builds that without payloads and runs real processes on it ([what exactly](earlier-measurements.md#30-tb-of-history)).
The machine was overloaded throughout, with a load average of 20 to 60 on 32 cores.

| With 30 TB | Before (58313c0), one run | After (7b5321a to 0df9a86), four runs |
|---|---|---|
| Switch to objects, median; empty cluster in brackets | 301 (113) ms | 96 (81), 143 (134), 80 (75), 110 (111) ms |
| Switch to brokers | 278 (113) ms | 84 (81), 136 (131), 77 (71), 101 (96) ms |
| Metadata | 14.1 MB | 2.9 MB |
| A node's first fetch, median | 330 ms | 41 to 84 ms |
| Worst commit during a fetch | 130 ms | 23 to 68 ms |
| A broker's live heap | 411 MB | 73 to 87 MB |
| An idle broker's CPU | 25% of a core | 4 to 10% |
| A broker's restart | 7.8 s | 3.0 to 4.1 s |
| A start of every node, summaries not cached | 25.3 s | 6.9 to 7.9 s |

The second and third runs made 120 switches, not 40. That was a mistake: each adds a segment to every chain, so the empty cluster ended
with half a history's segments, which flatters the comparison. A fifth run was cut off by a time limit before it printed anything. The
changes landed together, so their shares are not known. The idle CPU before is overstated, because the scrubber passes small hollow files faster.

## What changed

| Cost | Change |
|---|---|
| Each segment was encoded with its field names and its three holders | `PackedChain`: rows of 49 bytes, and each place once |
| Brokers walked every segment twice a second | `Registry.follow` gives what changed, and `Upkeep` forgets segments that are whole |
| They asked for the fate of all that they held four times a second | Segments take turns, 512 living ones a round. Orphans never appear in a chain, so following would miss them |
| One extent for each segment and 128 MiB file | Eight aged files are merged into one, and summaries are read on eight threads |
| The oldest files would be copied at each quarter that died (found by reading) | Dead blocks may take 1/32 of a broker's bytes |
| `switch` polled every segment of every shard | `?segments=0` |

## A broker's index

| Option | Extents for 7.5 TB | Why, or why not |
|---|---|---|
| Keep the files, and pack the extents in arrays | 3.6 million | Not built. A start still opens 56,064 files |
| A second pass that gives each old segment its own file | About 60,000 | Not built. It writes every byte a third time, and sources stay half moved across a crash |
| Merge eight files in the pass that already regroups them | 448,512 | Chosen. It copies nothing more and changes no format. A crash leaves duplicates, as it always could |

Merging had two traps. A step that gathers one segment from eight journals wants a kilobyte from every frame, so the sources are first read
into the page cache in order. With that, 1 GiB took 13.9 and 15.1 s, where regrouping file by file took 18.7 and 18.8 s. And a merged file
is larger than the disk's reserve, so the first version could not free part of one on a full disk. The reserve now grows with the largest file.

## Suspects that were left alone

The metadata was never near 100 MB, and packs already took three requests. `GET /_log/backends` walks every segment, and answers in 16 to 25 ms.
`isInUse`, the drainer and the trim make the same walk or less, on the coordinator, and a drained copy's fate walks one chain. Those were not timed.

## The bundled store's restart

A start read every header, kept every chunk's checksum in memory, and then fetched every entry of every peer. These times are for 1.2 million objects.

| Change | Until green |
|---|---|
| An inventory of sheets, digests in place of pages that agree, checksums read with the object (f99e546) | 15 s, on an overloaded machine |
| No `stat` of each file when listing the folder (b59e30a) | 7.8 to 8.3 s; 10.8 to 13.5 s with only the quick compiler and the serial collector |

One file with the whole index was set aside: it must be rewritten whole, or needs a log of its own. Sheets are written once, and may be
lost. Digests by a hash of the key were set aside too, since deletes would then touch every bucket, where they touch few ranges of keys.
