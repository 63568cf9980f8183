# wrong-1332: `can-stop` agreed to a second bundled store of three

**Fixed** in 0.7.0, and in no release before it. **Found by** a tester, a model, on real processes.

**How it showed.** With the log on brokers and one store dead, `can-stop` exited with 0 for another, although it promises that every quorum would hold.

**Cause.** It counted the stores only while some shard wrote to them.

**Fix.** It counts them whenever it is asked about one of several. A lone store may still stop while the log is on brokers.

**Test.** `HealthTest.aSecondStoreCannotStopWhileTheLogIsOnBrokers`.
