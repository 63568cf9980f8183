# A store that changes prices without indexing

**Problem.** Every write indexed its whole document again, on every replica: 75 to 108 µs for a `set` of a price, and 4 to 6 KB written to disk. At 400,000 writes a second and 15 copies that is
hundreds of cores, and a price showed only at the next refresh.

All figures are one thread's CPU, in one process without the network, on a machine with a load average of 20 to 85. Repeats of one build differed by up to a third, so compare within a table.
"Retail" is `bench`'s catalog with documents of 1.5 KB; "ESCI" is 6,764 real products, repeated, with a dynamic mapping. Each has 200,000 documents, and keys are uniform.

| µs a write, with indexing and merging | Retail, 5dd18ee | Retail, 065dda0c | ESCI, 5dd18ee | ESCI, 154ea9e1 |
|---|---|---|---|---|
| `set` | 108 | 8.9 | 103 | 7.1 |
| `add` | 96 | 6.2 | 87 | 7.1 |
| Upsert of the same text | 83 | 13 | 82 | 14 |
| A shop's mix, 12% new text | 86 | 29 | 89 | 27 |
| Bulk load | 111 | **159** | 86 | **127** |
| Every write has new text, 3,000 to a refresh | 155 | **192** | 143 | **201** |
| Disk after the load, MB | 457 | 283 | 439 | 292 |
| Bytes written for each write of the mix | 4,752 | 661 | 4,520 | 687 |

New text became dearer: it is now hashed and compressed, and each document is installed once for every segment that it passes through. In return only one copy in a zone inverts and merges it.
Fetching 20 sources takes 95 to 153 µs. The prototypes' 2 µs for a `set` was not reached. Halving its garbage (from 14 to 7 KB), by not decoding names and by reading dates without a regular expression, gained
only about a tenth; the rest is spread over cache misses, the parser and the columns.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Is a segment's document still current? | Its text's hash is the table's | Comparing positions. A hash was needed anyway to recognise an upsert of the same text, and it makes any segment safe to install at any time |
| Where is the table of keys? | In each segment's file, read through the page cache | One table on the heap: 12 GB at the billion documents that a partition may have, and every merge would rewrite it |
| How is a large merge installed? | 512 documents at a time, on the apply lane, 3 to 8 µs each | Preparing it on another thread and then catching up with the writes since, which is a second code path for the same rule |
| How do views see changed rows? | A copy-on-write tree, 8% of a `set`'s garbage | The columns' undo chain, which a checkpoint or a merge would have had to search for every row |
| What does a checkpoint hold? | All that is applied, pending text included | Only what is searchable, which under load is never one instant |
| What if changed rows outgrow the heap? | Merge, and then index the oldest again | Spilling them to a file, which would keep a `set` cheap at any size. It was not built, for lack of time |

Only the chosen ones were built and measured.

## The hand-written inverter

It was to go unless it gained 20% on real text. The first version (eae0a487) deleted it, and a bulk load of ESCI became twice as dear. These three ran side by side:

| ESCI, µs a document | Inverting, with sources | The whole load |
|---|---|---|
| 5dd18ee: all fields drafted by hand, sources not compressed | 62 | 86 |
| f4c3640d: Lucene's writer | 153 | 187 |
| 154ea9e1: text by a counting sort, all else by Lucene's writer | 93 | 127 |

So the part for text came back, with a gain of 32% and about half the lines. Its gaps are closed: it is a whole `LeafReader` that passes `CheckIndex`, no codec is replaced, synonyms add no length, and
blocks are left to Lucene's writer. It stores no offsets, so a highlighter has to analyse the text again.

## At 2.5 million documents

Retail documents of 300 bytes, a heap of 4 GB, at 154ea9e1: a `set` cost 9.9 µs, and the heap held 602 MB with most rows changed. The collector's longest pause was 0.07 ms, with no stall. A checkpoint took 1.8 s on its own lane, and
opening it 6.3 s. The longest round of 250 writes took 355 ms in the first changes after the load, when columns are read into memory, and 90 ms later on.

That run also showed a wrong guess: that rows need no compression because text is the bulk. The sources took 370 bytes a document, more than they had come in. Rows that are much of their document are now compressed too,
which made that 245 bytes, and the load 40 µs a document instead of 34.

## The disk in a backlog

On real machines (5ddfd840; 2.5 million products, 50,000 writes a second) three copies filled 19 GB with under 3 GB live, and a copy that was far behind spent 42% of its samples writing checkpoints.
Those disks were not examined. Reading the code found these causes:

- A backlog installs two documents for each write, smallest segment first, so a large merge's result waited beside its inputs. A follower meanwhile fetched the next one.
- A merge started only if it was a third of the smallest that was running, and dead documents came last. Under load a small merge always runs.
- A follower reclaimed only after 30 s without a large transfer, and at twice its leader's bytes, which were bloated too.
- One merge could rewrite the whole partition, and an upload held its whole checkpoint to the end.
- A checkpoint's period ran from its start, and in a backlog it writes up to 512 MB of pending text.

`DiskUseTest` has 30,000 documents (8 MB), and every write has new text. Its peak, in times the live bytes:

| | Leader | Follower that gets no merged segment |
|---|---|---|
| Before, with a checkpoint every 15,000 writes; 120,000 writes | 3.5 | Not measured. The store never merged |
| Reclaiming first, merges of a third, hurrying by the installed bytes alone; 120,000 writes | 2.8 | 2.0 |
| Merges of a quarter, hurrying by all bytes; 90,000 writes | 2.2 | 1.9 |

The follower's live bytes are those of its unmerged segments, a fifth more. Nothing was measured at full size, nor was the checkpoints' share of time, or the bytes of snapshots, which were not worked on.
Reclaiming on time may well upload more. That a follower fetches one merged segment at a time has no test: the simulated partitions are too small to have two on offer.

## Tests

`StoreModelTest` passed at its first run, so it was checked by taking rules out. Without the check that an offered state is newer than the one shown, documents went back and deleted ones returned.
`StoreTest` fails without the applier's mark of a half-done round, and `IndexStoreTest` if a source that no parser takes stops a migration. Porting `RecoveryTest` showed that the sources of two segments could be
swapped unnoticed. Files now hold their own names, and the test fails without that.
