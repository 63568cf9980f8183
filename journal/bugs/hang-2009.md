# hang-2009: an emptied indexer serves only after 82 to 115 s

**Open. Found by** a tester, a model, in `cold-indexer.json`, where up to 27% of the queries failed.

**Cause,** by reading. A copy reports no progress while it borrows files, so no feed is slowed, and it writes one piece at a time.

**Test.** `RecoveryTest.anEmptiedIndexerTellsWritersOfItsProgressWhileItBorrowsFiles` is expected to fail. It shows the first of those.
