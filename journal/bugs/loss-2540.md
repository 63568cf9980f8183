# loss-2540: after an accepted loss, a reindex could swap its alias to an index without the gap's documents

**Fixed** in 0.8.0. **Found by** a tester, a model, from another's reading, and shown on real processes.

**How it showed.** A recovery had left 50 documents only in the snapshots. During a later reindex the bucket answered gets of snapshots with 500. The job ended as `done`, and the alias had no document. A restore did the same in the simulator.

**Cause.** A base that cannot be opened gives way to an older one, or to the start of the log. `Origins` did not ask whether the replay from there crosses a gap whose writes only that base has.

**Fix.** It asks `Bases.leads` for each base that it passes over. The job then waits for a base that is only unreadable, and fails if that is lost.

**Cost.** If that base is lost, a restore fails where it gave part of the documents. An instant before the gap, or after a later base, can still be restored.

**Tests.** `AfterGapTest.aJobWaitsForTheOnlySnapshotThatHasThem` and `aReindexFailsIfThatSnapshotIsLost`.
