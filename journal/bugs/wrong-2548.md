# wrong-2548: a job still took a bucket's passing errors for a lost base

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes, while checking the fix of [loss-2540](loss-2540.md).

**How it showed.** A mock bucket answered gets of snapshots with 500. A reindex failed with "no sound snapshot", where the same test in the simulator waited, as the manual says.

**Cause.** The fix of [wrong-220](wrong-220.md) tells an unreadable base from a lost one by the label of the indexer's failure. Sockets carry no label, but the simulated network did. So for jobs that fix never worked outside the simulator.

**Fix.** The indexer says it in the failure's words, which both releases can carry. The simulated network drops labels too. By reading, no other label is looked for on another node.

**Cost.** That of wrong-220: if the last base is damaged in a store that says so only by errors, the job waits until it is cancelled.

**Test.** `UnreadableBasesTest.aRestoreWaitsForTheBucket`, unchanged, fails without the fix on that network.
