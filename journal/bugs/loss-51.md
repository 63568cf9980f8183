# loss-51: a recovery forgot a consumer that had just registered

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), by reading, and shown on real processes.

**How it showed.** Five consumers registered and got 200. The cluster was killed, and the metadata's disk emptied. `recover` reported no loss, and the last consumer was gone, so cleanup no longer waited for it.
A longer retention could be forgotten in the same way.

**Cause.** Only answers about names and tokens waited for the archive. The simulator's disasters waited for their consumers to be archived before they struck.

**Fix.** Registering, removing or reassigning a consumer, and changing the retention, replicas or partitions, now wait as a change of names does, or leave a debt. Commits of positions still do not wait.

**Test.** `ClusterRecoveryTest.aChangeOfConsumersOrSettingsThatWasJustAnsweredComesBack`.
