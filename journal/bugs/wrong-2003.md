# wrong-2003: `can-stop` counted on nodes that could not work

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes.

**How it showed.** One of three bundled stores had a hung disk, which health named. `can-stop` agreed to stop another, and writes stopped. Beside a dead spare it refused to stop a voter.

**Cause.** It took a node for sound if it answered and waited for nothing, since problems are free text. `/readyz` did the same. Only a member that answered could say that it was a spare.

**Fix.** A `Fault` is a figure, and the roles that it stops. `can-stop`, the probes and `TakeoverOutlook` share that check. `can-stop` also wants an heir with a good outlook that reaches the backend, servers that the owners reach, and members or stores that reach each other (`TryLinks`). It counts the [`Voters`](../who-votes.md).

**Cost.** A disk counts as hung only after about 8 s, so that a pause or a burst of merges takes no indexer from its load balancer. A question about a member or a store waits up to 700 ms for a cut link. A dead spare counts, which gives a needless no, until `set format=latest`.

**Test.** Four tests of `CanStopTest`, `ProbesTest.aNodeIsNotReadyWhileAFaultStopsItsWork` and `DiskMonitorTest`.
