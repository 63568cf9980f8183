# hang-42: a short outage in a backlog stopped searches until the backlog was gone

**Found by** a tester (a model), who paused the bucket for 20 s while the indexers were a minute behind.

**Cause.** A replica that had been cut off from the log, or paused, refused searches until it had reached tails from after the fault. That takes a moment for a replica that was up to date, and the whole backlog for one that was not.

**Fix.** A replica that was already lagging when the fault began answers again once every shard's writes arrive. Its answers were old before the fault too, and it is still asked only when no other can answer.
One that was up to date catches up first, as before.

**Tests.** `LagTest.aReplicaInABacklogAnswersAgainOnceWritesArrive` and `aReplicaThatWakesInABacklogAnswersOnceWritesArrive`.
