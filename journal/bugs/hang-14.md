# hang-14: too many fields stopped a partition's indexing

**Fixed.** The backlog was run again only at a small size.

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

**The backlog.** [The mend for the disks](../partition-store.md#the-disk-in-a-backlog) was rerun on real processes: three copies of 44 MiB in one zone, with 512 MB of heap each, on four cores. One run each:

| Paused while every document was rewritten | Log to replay | Replay | Largest disk | Writes' median and p99, calm | In the backlog |
|---|---|---|---|---|---|
| All, 6 times | 0.3 GB | 29 s | 202 MiB | 12 and 61 ms | 8 and 25 ms |
| Two, 12 times | 0.5 GB | 37 s | 247 MiB | 12 and 45 ms | 8 and 32 ms |
| All, 24 times | 1.1 GB | 118 s | 288 MiB | 13 and 52 ms | 10 and 47 ms |

That is up to 6.5 times the live bytes, and more than the fixer expected. In the simulator the excess is the fresh segments that stay on offer for 15 s, and it stops growing after that time. The manual now lists it; the real disks were not examined.
`BacklogTest` holds three whole copies to three times their live bytes while indexing is slow. It also passes without the reclaiming merges, which `DiskUseTest` covers.
Three copies do not load the brokers. Thirty did, and each lagging copy still reads the log for itself.

**Left.** An indexer with too many fields could still run out of heap; [crash-4](crash-4.md) has that.
