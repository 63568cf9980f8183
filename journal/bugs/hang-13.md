# hang-13: waits pass their promise

**Open in part.** Found by the tester (a model) that read the project's own records: [waits under faults](../waits-under-faults.md) and [a reading of failover](../readings/failover.md).

| Fault | Longest wait seen | Cause |
|---|---|---|
| A zone is cut off | 5.5 s | Unknown. In 24 simulated cuts, before and during switches and with the leader inside, no write waited over 0.76 s |
| Appends are lost while knocks pass | 4 s | The shard moves only after 3 s without a release |
| A cold node's `_append` | 2.85 s | Not traced |
| A writer freezes within 5 s of joining | 2.5 s | **Fixed.** `FailureDetector` gave every new node that long. A writer that owns shards now gets 0.7 s, if another has settled |
| Only the metadata members can call a writer | 3 s | **Fixed.** Its witnesses waited 2.5 s, in case it was only paused. They now wait 0.8 s (with 1.2 s, a write took 2.25 s on busy cores), and the leader leaves out a writer that it saw stall |
| A writer is cut off from both backends | 1.1 s | Unknown |

A slow store is also left and rejoined again and again. One cause is mended: early second copies used up the credit, and left none for a batch that was really late (`Hedging.spend`).
`StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` bounced in 7 of 60 seeds before and in none after; real stores were not tried. Slow metadata members passed the lead round: [hang-26](hang-26.md).

Two runs on four cores of a machine with a load of about 100 kept every promise about the data, and their switches converged, but **they failed their limits on waits**. Even without a fault the median wait was over 200 ms, so they
show neither that the waits hold nor that they do not, and no cause was traced.

| Run | Longest wait | Attempts for each write |
|---|---|---|
| The brief's three failures together, at 5,000 writes a second, with a stalled consumer for the indexer | 7.2 s | 1.17 |
| `worst-day.json`, at a tenth of its rate and with two indexers | 0.9 to 7.9 s for its six events; five failed | 1.07 |

**Tests.** In `AvailabilityTest`, `aWriterThatFreezesJustAfterJoiningLosesItsShardsWithinASecond` and `aWriterThatOnlyTheMetadataCanCallLosesItsShards` show the fixes.
`aWriterWhoseAppendsAloneAreLostLosesItsShardsInTime` is expected to fail. No fix was tried for it: a shorter limit would also move the shards of a writer that only has a long queue.

**Cost.** A restarted writer that stalls for 0.7 s while it warms up loses its shards, and gets them back after its probation. Of writers that all start together, each still gets 2.5 s.
