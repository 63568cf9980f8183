# hang-685: a slow first second made gateways refuse searches

**Fixed** in 0.6.0. **Found by** a developer, a model, who slowed a test's cold indexers 20 times in place of 5.

**How it showed.** In simulated time, at half of the capacity: 575 to 677 of about 2,250 searches were refused, all of them over a second after the slowness had ended. At 10 times it was about 420. It was not sought on real processes.

**Causes.**

- A cold indexer reports its backlog as no overload. But it dropped a search that had waited 2 s with the refusal that stands for one.
- After 1 to 1.5 s every search was also sent to another replica, however busy. Those copies filled queues.
- One full queue then counted for its whole partition, since the other replicas were shunned for their drops.

**Fix.** A cold indexer says so, in each answer and each drop (`Load.cold`, `Load.coldDrop`). A partition with such a replica is not overloaded. A late hedge waits 1.5 s longer while the replica that has the search reports a backlog.

**Cost.** Searches that were refused now wait: the p99 at 20 times went from 3.4 to about 3.6 s. A request that is lost on its way to a replica with a backlog is repeated after up to 3 s, not 1.5. Answers have one more field.

**Tests.** `SearchTrafficTest.theSlowFirstSearchesOfColdIndexersAreNotRefused` and `hedgesDoNotDoubleTheWorkWhenAllReplicasAreSlow`, at 5, 10 and 20 times with five seeds. Both failed at 20 before.

**What failed.**

| Attempt | Result at 20 times |
|---|---|
| Only a plain failure for the drop | 415 to 506 refused |
| The same for a full queue | Hardly any refused, but four times the messages, and a real overload lost goodput |
| The drop and the later hedge | It passed with the test's seed, and with neither of two others |
| Also shunning no replica that is behind | Five of eight seeds refused some |
| Counting every replica that reports a burst, cold or not | None refused, but a warm overload's goodput fell just under its test's limit |
| Knowing a cold replica by its drops alone | One of eight seeds refused some |
