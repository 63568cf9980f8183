# The most that the log holds on one machine

## The problem

400,000 writes a second held, and 700,000 collapsed within seconds (`b1ee728`, six writers: p99 of 20 s, "the broker's disk is behind").
Three copies of 700,000 are 1.3 GB/s, which this disk had been seen to take.

## The disk has two limits

Three threads, each writing 128 MiB files past the page cache with an `fdatasync` after every write, on the 32-core virtual machine:

| Files | Write | MB/s |
|---|---|---|
| Always new | 1 MiB | 2,100 for the first 13 GB, then 480 |
| 3 GB, overwritten | 256 KiB | 1,800 |
| 3 GB, overwritten | 2 MiB | 2,800 |
| 18 GB, overwritten | 1 MiB | 1,700 for the first 14 GB, then 460, and 710 once it overwrote |

We had blamed new blocks, and recycled files for that. The last row shows that what counts is how many bytes are in rotation: the host seems to
absorb about 12 GB, and beyond that gives the speed of its real disk. So on this machine the log's limit is set by how long its data lives. That is the
retention, plus the age at which a segment rolls, plus about 2 s of trimming. With 5 s of retention it is 8 GB at 400,000 writes a second, and 14 GB at 700,000.

## Options

| Option | Outcome |
|---|---|
| **Roll a segment of 4 MiB or more after 2 s, not 4** (`2d6b247`) | Chosen. It matters only under a retention below 8 s. With 1 s, 800,000 writes a second kept 7 GB in rotation, and held |
| Recycled files, direct writes, no rewriting of data that dies young | Already so; see [the layout](broker-layout.md) |
| Preallocating files | Not built. Only a tenth of the commits grow a file, and the slow regime is as slow for old blocks |
| Compressing blocks | Not built. A block holds one or two writes, too few to compress well alone, and whole frames would make a reader of one shard expand all the others. The scenario's filler is random anyway |
| Sending the third copy only if the first two are slow | Not built. Every ended segment must reach three copies, so it saves bytes only for data that is trimmed within seconds |

With a long retention, three brokers on this one disk hold what its slow regime takes, about 260,000 writes a second. Brokers with disks of their own
[hold far more](earlier-measurements.md#growth).

## A failed attempt to measure

In one series on another host, the machine's cores waited for the host's for 5 to 20% of the time, and the disk gave under 700 MB/s from the start.
It had first touched 64 GB of memory, to spare Kafka the cost of first touches, which may have taken the host's cache. Of 12 runs on brokers one held 400,000
writes a second, with a p99 of 134 ms. The others fell 4 to 80 s behind, and at 1.0 and 1.2 million some writes never finished. None lost or doubled one.
