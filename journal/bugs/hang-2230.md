# hang-2230: the hosts that a new cluster had planned counted again years later

**Fixed** in 0.8.0. **Found by** a reviewer, a model, by reading. It was not run on real processes.

**How it would show.** A cluster has moved to fewer hosts, and a recovery expects a node that has not joined. After a full stop the clock waits for hosts that no longer exist.

**Cause.** `PlannedHosts` counted whenever an expected node had no row, and was never deleted.

**Fix.** A join deletes it once every expected node has joined. That costs nothing.

**Test.** `PlannedHostsTest`.
