# Refusing writes at a limit that comes back

**Problem.** Nothing bounded the total of fields, and writes created indexes past the limit of 1,000. Replicas agreed only because no limit ever eased: a count that
falls when an index is deleted would let a late replica accept what an early one refused.

| Option | Verdict |
|---|---|
| Count deleted fields for ever, as names are | No. Nightly rebuilds of 5,000 fields would reach 400,000 in 80 nights |
| Wait for room | No. One write would block its shard |
| Close an index to new fields for good | No. Making room would not mend it |
| Commit each refused position | No. A bad feed would grow the metadata without bound |
| **Commit a stretch of positions, with the version of the metadata that they may use** | Chosen (b0c0dd5). A stretch grows while nothing is added, so a bad feed takes one |

A shard's documents need no such record, since their count follows from its own log.

## Heap

Measured with one indexer at `-Xmx1200m`, 16 shards in 4 partitions, and 20 documents of 300 fields in each index, on a shared machine.

| Indexes | Live heap before the change |
|---|---|
| 60 | 253 MB, about 2 KB for each field of each segment |
| 90 | 726 MB, with merges under way |
| 100 | 904 MB; it ran out at the 103rd |

The growth beyond 2 KB was in hash sets and in readers' buffers, which I put down to merges of many small, wide segments in all partitions at once. A merge now takes at most
about 25,000 fields (or two segments), and only one wide merge runs on a node. With that, all 125 loaded in 15 s, and 597 MB were live at the end.

The 2 KB remain, since each index has Lucene fields of its own. So the limit of 400,000 protects the metadata, and not a small indexer.
