# What indexers send to the disk, and leave for the collector

**Problem.** In `storefront-half.json` all roles share a disk, whose stalls set the acknowledgements' p99. Indexers were counted at 17 of its 41 GB, and they paused about once a second.

**The limit.** A new text that outlives the page cache's patience reaches the disk once. With a third of the documents dead, reclaiming writes it about 0.7 to 1.2 times more.

Counts come from one partition with two copies, on 7 cores of a machine whose host was too busy for any p99 to mean much. **So no change here was shown by itself to shorten a wait.** Pairs of `PartitionBench` ran side by side, once each, with 625,000 products and 37,500 writes a second.

## Counting first

We took it that steady write-back pushed short-lived segments to the disk. It did not: **60% of what indexers wrote was deleted before it left the page cache,** and the earlier count had left out `cancelled_write_bytes`.
Only files over 16 MiB were synced, which are those of the second round of merges and later ones. So holding small segments in memory would save nothing, and was not built.

## Merges

A merge writes at most a quarter of the partition, so eight large segments never fit one. Each new large segment then had two or three others written again, to save one or two segments. Now those wait until they are sixteen, or until reclaiming takes them.
While under 5% is dead, as in a load, no reclaiming is in sight and the old rule holds.

This is a model of the rules, with the scenarios' skew. It gives the documents of files that reach the disk, for each new text; the mean number of segments; and the documents in them for each live one.

| Rule | 667,000 products, the first 90 s | The same, for good | 2.5 million, for good |
|---|---|---|---|
| Before | 2.45; 13.8; 1.18 | 2.67; 14.0; 1.35 | 4.86; 14.0; 1.14 |
| **Large segments wait** | 0.71; 16.2; 1.23 | 1.70; 15.8; 1.39 | 2.20; 16.1; 1.38 |
| And reclaiming from 30% dead | 1.15; 16.0; 1.22 | 1.83; 15.3; 1.34 | 2.28; 16.5; 1.34 |
| And sets of six, within three times the size | 1.57; 14.1; 1.22 | 2.18; 13.0; 1.38 | 2.48; 15.8; 1.38 |

A load leaves merges behind, and they are as many bytes as the whole run's own. With those, the model's copy writes 1,690 MB in 100 s before and 910 after. Waiting for sixteen in a load too gave 1,250, since the run then begins near sixteen.
At the full size's 1.65 million products and 300 s it is 4,990 MB before and 4,080 after: reclaiming is most of that.

In `PartitionBench`, 60 s merged 602,000 documents and not 818,000, with reclaiming under way at the end. A search took 453 µs against 440, in turn, while inverting drifted by 2%.
More dead documents cost a search nothing that showed: 370 µs with nine large segments and a third dead, and 372 with five and an eighth, whose derived structures are built more often.

| Not built | Why not |
|---|---|
| Sources that a merge refers to and does not copy | They are 62% of the bytes. But what is left of rewriting is mostly reclaiming, which has to copy them |
| Large merges at different times in each zone | At full size all partitions and zones made theirs in the same seconds. The copy that then refused searches had lost cores to its host, so the case is not proven |

## Write-back

[Large files were synced as they were written](steady-disk.md), to prevent one great flush. But in `whole-database.json` a partition is replaced within a minute or so, and each file's blocks were written and then freed for nothing.

`WriteBack` now lets a twelfth of the heap's size wait. Heaps take half of a machine, so that stays under the tenth of the rest at which Linux starts to write. Past it, whoever writes sends as much of the largest file, which will last longest.
A thread sends what has waited for two thirds of the system's `dirty_expire_centisecs`.

| One partition of `whole-database.json`, a run each | Synced at once | Late |
|---|---|---|
| A broker wrote, MB | 1,790 | 1,960 |
| A copy wrote and did not take back, MB, with what was still dirty at the end | 1,790 | 600 |

**The gain depends on the system.** These machines leave a page dirty for 10 minutes. With the usual 30 s, only files that are gone within 20 s are saved, which are mostly a load's. A partition of gigabytes saves little either way.
Reading the machine's dirty pages from `/proc` would allow more to wait, but says nothing of a container's limit. It was not built.

## Pauses

**The heap grew with all threads stopped.** At the end of a marking, G1 kept 40% of the heap free, garbage counted as used, and `AlwaysPreTouch` touched what it added. With a million products, five such pauses took 0.2 to 1.1 s in one run.
`MinHeapFreeRatio=0` leaves growing to need. The next run's heap did not grow, though it had only 667,000 products.

Blocks of changed rows were about three quarters of what the collector promoted: each row cost three times its size, since a block was copied whenever it was full.

| 60 s | Allocated for blocks, MB | Promoted, MB | Pauses; their sum, ms | Applying, µs |
|---|---|---|---|---|
| Before | About 2,000 | 2,230 | 151; 1,855 | 8.2 |
| **Pieces and deltas** | 870 | 1,260 | 122; 1,312 | 8.6 |
| Another pair: pieces and deltas | 870 | 1,380 | 138; 1,635 | 9.6 |
| Pieces alone | 1,380 | 1,990 | 172; 2,060 | 9.1 |

A first version copied a block at 1.5 times its rows' size and not 1.9, and saved only a third: a block whose rows did not grow got no second piece.
Using dead blocks again would save the rest, but a reader that outlived its view would then get another document's row. It was not built.

## What it costs

- Applying takes 3 to 5% more, about as much as the collector's threads save.
- Two more segments on average. A large partition's disk now peaks at 1.7 times its live bytes, as a small one's did, and not at 1.3. At the brief's size that is about $4 a month.
- Up to a twelfth of the heap's size more is dirty, and lost with the power. [That already took a replay from the snapshot](bugs/hang-2004.md).
- A failed write-back no longer fails the merge. The checksum of a later read finds it.

Segments cross no zone, so transfer costs the same. Snapshots should shrink with the merges, which was not measured.

## What failed, and what is left

- **Tokenising four parts of a text at once** ("Tokenise four parts of a text at once", taken out by "Tokenise a text in one walk again"). It is 18% of inverting, and each step waits for the one before. But a text took 8.8 µs and not 6.7. Unrolling its loop by hand gave 6.4 against 6.5.
- **Applying, inverting and the loops are no cheaper.** No method has over 5% of applying, and a loop is a third sockets. Against 0.7.0, applying took 12.0 µs and not 11.3, in one pair, which also merged 38% more; that was not traced. The reservations for columns are 2% of its profile, and stay.
- We expected a search or a get to block on a file. Sampling every thread's state found no indexer's loop, applying or searching thread in a wait for the disk before the cluster stopped, and indexers read 1 MB from it in four runs.
