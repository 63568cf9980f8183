# hang-642: two of three brokers are declared lost and started on empty disks, and the shards wait

**Open.** **Found by** a tester, a model, on real processes.

**How it shows.** The writer and two of three brokers die. After `declare-lost` of both, the shards wait for another broker. Once the two are started on empty disks, as the runbook says,
the shards wait for a sound copy of the position after their last write. No data is lost. Adding a broker before starting them avoids it.

**Cause.** The takeover needs a second running broker. The operator's acceptance is recorded only as the members' `Liveness.LOST`, which their start ends.
So the step that supplies the broker withdraws the acceptance.

**Test.** `TwoBrokersLostTest.aShardGoesOnIfItsLostBrokersAreStartedAgainOnEmptyDisks`, expected to fail.
