# Checking every read of a Lucene file

**Problem.** Lucene has one checksum for each file, and reads it only when it merges. Files were mapped into memory, so a bit that
flipped under a running indexer was used at once: a search could miss a hit, and an `add` could miss its document. The scrub found it
minutes later. The manual listed this as a limit; it broke the promise that no bad record is served.

| Option | Verdict |
|---|---|
| Keep the mapping, and check a page when it is first touched | No fix. The system may drop the page and read it again, and a write to the file shows through |
| Copy checked pages into a private mapping for each file | Not built. Evicting a page races with its readers, who would see zeros, so every read needs a second check |
| Checksums inside the files | Not needed: a start reads every byte anyway. It would also be a new stored format |
| **Checksums in memory, checked copies on the heap** | Chosen. The collector makes eviction safe, and the files stay as they were |

The unit of checking (2 KiB) is smaller than the unit of caching (16 KiB). Sources are most of the bytes and are read at random, so they
skip the cache and pay only for the blocks that they touch.

**What else it took.** Lucene wraps a failed read in whatever it likes, and a search turned some of those into a 400. So the folder itself
remembers the failure, and every task is judged by that. A failed read can also leave a terms reader half moved, and a get that was queued
behind it would trust that reader; hence the check after tasks that succeed too.

## What it costs

`LayoutTrial` (dc27c44) ran four folders at once on 8 cores of a busy machine, three times, with 300,000 documents. It counts one thread's CPU, in µs. Its
searches fetch no sources.

| Reads | A write | A search |
|---|---|---|
| Mapped, unchecked (before) | 19.6, 17.9, 18.7 | 159, 151, 160 |
| Checked, from a mapping | 20.1, 18.4, 18.8 | 159, 147, 154 |
| **Checked, by system calls** | 18.5, 17.1, 18.2 | 152, 148, 162 |
| The same, with a cache of only 4 MiB | 19.1, 17.4, 18.5 | 205, 200, 208 |

I expected a mapping underneath to be faster, and it was not. Segments live for seconds, so their page faults and unmapping are the likely reason.

In a profile of real searches, which do fetch sources, checked reads were about a fifth of the search lanes' time. The share of mapped reads there was not measured.

The first version let merges fill the cache with files that they were about to delete, and sized it by the largest heap, not by the heap that ZGC aims for.

## On real processes

A cluster was loaded by b1ee728, stopped, and started with checked reads; no partition was rebuilt. Then 300 bits were flipped in random files of both
running indexers, between updates. Partitions were opened again 88 times. All 400 searches and 400 gets matched a model, none was refused, and all digests agreed.
