# security-2004: deleted documents stayed in a segment that was too wide to merge

**Found by** a tester, a model.

**How it showed.** An indexer of 256 MiB took a customer in the same batch as a product with 8,500 strings. The customer was deleted, and stayed in the files and the snapshots for good, with green health.

**Cause.** Erasure was a merge, and a batch may be wider than a merge. By reading, it was worse: such a segment, once mostly dead, kept the disk bloated, and no erasure ran in a bloated partition.

**Fix.** `ErasureRules` has all the times.

- A segment that is due and too wide is emptied by indexing its live documents again. That takes turns with refreshes, and has their room for fields. The results have their own dictionaries, so they are not due again.
- If a document's fields do not fit beside the old ones for half of the grace, it is set aside. The segment then goes, and the document comes back when there is room.
- A bloated disk delays an erasure by a quarter of a period, and no longer stops it.
- A segment that is still there after the grace turns health yellow. `Erasure.overdueIn` has the words, for every holder.

**Rejected.** Merging it regardless of its width: that is the heap that the limit protects. Narrower batches alone: one document can be too wide, and old segments exist.

**Cost.** Indexing again takes about five times as long as a merge. An indexer whose fields fill its heap may stop searching a very wide index, until it has room.

**Tests.** In `ErasureTest`, `itLeavesASegmentThatIsTooWideToMerge` and `itLeavesAWideSegmentWhoseFieldsDoNotFitTwice`. In `SegmentErasureTest`, those of a bloated disk and of an overdue segment.
