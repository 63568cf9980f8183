# hang-13: waits pass their promise

**Open. Only the bouncing below was worked on.** Found by the tester (a model) that read the project's own records: [waits under faults](../waits-under-faults.md) and [a reading of failover](../readings/failover.md).

| Fault | Longest wait seen | Cause |
|---|---|---|
| A zone is cut off | 5.5 s | Unknown |
| Appends are lost while knocks pass | 4 s | The shard moves only after 3 s without a release |
| A cold node's `_append` | 2.85 s | Not traced |
| A writer freezes within 5 s of joining | 2.5 s | `FailureDetector` gives a new node that long |
| A writer is cut off from both backends | 1.1 s | Unknown |

A slow store is also left and rejoined again and again. One cause is mended: early second copies used up the credit, and left none for a batch that was really late (`Hedging.spend`).
`StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` bounced in 7 of 60 seeds before and in none after; real stores were not tried. Slow metadata members pass the lead round. The brief's retry storm has not been run on this code.

**Test.** `AvailabilityTest.aWriterThatFreezesJustAfterJoiningLosesItsShardsWithinASecond` is expected to fail, and shows the fourth. It passes if the writer has run for 6 s.
