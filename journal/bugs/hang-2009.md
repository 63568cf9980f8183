# hang-2009: an emptied indexer served only after 82 to 115 s

**Fixed** in 0.8.0. **Found by** a tester, a model, in `cold-indexer.json`, where up to 27% of the queries failed.

**Cause.** A copy told writers nothing while it borrowed files or warmed up, so a reload ran on at full speed, and each round of the loan was nearly as large as the one before. The loan also took a turn of a busy loop and a pause for each piece, which made it 100 MB/s.

**Fix.** `AskProgress.Report` names the shards whose copy is opening. A flood that is being paced then gets an eighth of the last copy's speed, or half if several serve, for 30 s at most (`Openings`). A loan has no pause, and writes eight pieces in a turn.

| `cold-indexer.json` on 14 cores of a busy host; 15 s are required | The loan | After the empty disk | After the pause | Failed queries |
|---|---|---|---|---|
| Before | 100 MB/s | 32 s | 32 s | None |
| After, three runs | 290 MB/s | 10.6, 10.3, 9.8 s | 7.9, 5.5, 6.2 s | None |

The first row ran without the class archive, which is worth some seconds after the empty disk. So did a short run of the fix, which took 22 s while the host stole much: the start and the warm-up alone took 21.

**Cost.** A reload is slower for that time. A steady load keeps 1.5 times its usual rate. A loan is no longer bounded at 250 MB/s, and has 8 MiB in flight.

**Tests.** `RecoveryTest.anEmptiedIndexerTellsWritersOfItsProgressWhileItBorrowsFiles`, and `FeedCreditTest.aFloodWaitsForACopyThatIsBeingOpenedButNotForEver`.
