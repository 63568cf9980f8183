# hang-36: a writer that loses its appends is given shards again and again

**Fixed.** Testers' leads (models'), shown in the simulator.

**How it showed.** A writer's knocks passed and its appends were lost, so its shards moved. The balancer then gave them back after each probation, and each time they took no writes until their takeovers were seen to hang.

**Cause.** The writer was unfit only while it suspected every backend that some shard might use. That failed in three ways:

- A canary's target counted, although it was excluded for all other shards, and the writer had never tried it.
- A new order, as for a canary, clears the suspicion of its target, and a writer with no shards never renews it.
- A writer that lost its shards in their takeovers suspected nothing.

**Fix.** A writer that loses a stranded shard, or one whose takeover has lasted 2 s, probes every backend until each has passed. It is unfit while some shard is on one that has not (`Fallback.cannotAppend`).

**The other way round.** Writers whose shards had fallen back to a backend that was then excluded counted as unfit, until the target returned. That did no harm, as the balancer moves no shard that has fallen back. A backend that shards are on now counts.

**Tests.** In `AvailabilityTest`: `aCanaryMakesNoWriterFitThatLosesItsAppends`, `aRestartedWriterWhoseSealsAreLostGetsShardsOnlyOnceItWorks` and `writersStayFitOnAFallbackThatIsThenExcluded`.

**Cost.** Up to two probes a second to each backend that has not passed. If that one is dead for all and shards are stuck on it, the balancer leaves this writer out meanwhile.
