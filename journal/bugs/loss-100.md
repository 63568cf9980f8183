# loss-100: an `if_seq_no` from before a reindex matches another version after it

**Fixed** in 0.5.0, before `reindex` was released. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it showed.** A client reads a document through an alias at `_seq_no` 5. The alias is reindexed, and another client changes the document, by chance at position 5 of its new shard.
The first client's conditional write got 200 and undid that change. A swap by hand had the same hazard, as it has in OpenSearch.

**Cause.** A `_seq_no` is a position, the index's name chooses the shard, and `_primary_term` was always 1.

**Fix.** An index that takes or took an alias's writes answers with a term that is a 30-bit hash of its name (`PrimaryTerms`). A replica accepts that term or 1, whatever its metadata, so the log replays alike.
A program that sends a constant 1 keeps working, and is not protected.

**Not taken.** A term that the job stores: a replica with older metadata would judge a condition otherwise. A check in the gateway: a held write changes its index after that.
The hash for every index: programs without aliases would see a change for nothing.

**Test.** `ReindexSwapTest.aSeqNoFromTheOldIndexMatchesNothingInTheNew` gets 200 without the fix.
