# hang-14: too many fields stopped a partition's indexing

**Fixed for the fields.** The disks and the brokers' load in a long backlog have no test, and were not run again.

**Found by** the tester of records, a model, in `journal/field-memory.md` and `journal/search-tier-under-load.md`.

**How it showed.** A batch whose fields did not fit waited for memory, and every index of its partition waited behind it. Deleting the index did not help.

**Cause.** `SegmentJobs` held one refresh until `FieldMemory` had room. A shard is searchable only up to its first pending write, and once pending documents had filled their memory, no drop was applied either.

**Fix.** After 3 s, or at once if no merge can help, the batch sets aside its widest indexes: their documents go into the segment with a mark and no fields. A copy refuses to search an index with such a live document,
and indexes them again when there is room. A little room is kept, of which a batch may take an eighth, so a narrower one fits after it.

**A tester's find against the fix.** Sparse indexes came back a few documents at a time, and so used up that room; one write then closed an index of 23 fields. Now an index that is set aside has none of it
unless its whole mapping is narrow, half is for such indexes alone, and indexes go and return in the order of their mappings' widths. Test: `sparseIndexesThatDoNotFitLeaveRoomForANarrowOne`.

**Wrong guess.** Planning the batch again without the widest index, with positions that are searchable for each index. That index's documents would still have filled the pending memory, and stopped the log.

**Tests.** `FieldMemoryTest.deletingTheIndexesWhoseFieldsDoNotFitLetsTheOthersGoOn` and `otherIndexesGoOnAndTheWideOneReturnsOnceThereIsRoom`.

**Cost.** Searches of an index that does not fit get 503, where they got ever older answers. Segments may have the new field `_set_aside`. Speed was not measured.

**Left.** An indexer with too many fields could still run out of heap; [crash-4](crash-4.md) has that.
