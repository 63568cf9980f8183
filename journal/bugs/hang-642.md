# hang-642: two of three brokers are declared lost and started on empty disks, and the shards wait

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** The writer and two of three brokers die. After `declare-lost` of both, the shards wait for another broker. Once the two are started on empty disks, as the runbook says,
the shards wait for a sound copy of the position after their last write. No data is lost. Adding a broker before starting them avoids it.

**Cause.** The takeover needs a second running broker. The operator's acceptance is recorded only as the members' `Liveness.LOST`, which their start ends.
So the step that supplies the broker withdraws the acceptance.

**Test.** `TwoBrokersLostTest.aShardGoesOnIfItsLostBrokersAreStartedAgainOnEmptyDisks`. The two tests after it hold the limits: a witness of a later write still makes the shard wait, and a disk that comes back costs no gap.

**Fix.** Before a broker replaces a lost run, it records a `LostDisk` in the metadata, with the runs that unended segments name. While that stands, the shard's tail is in doubt, and the emptied holder counts as lost.
So the takeover asks the bucket and the witnesses, and leaves a gap. The broker withdraws the record if it has the disk after all, or once those segments have ended.

**Cost.** Two commits when such a broker returns. With its disk, it answers no seal until the second.

**Rejected.** A record made by `Judge` would change how the metadata logs of earlier releases replay.
