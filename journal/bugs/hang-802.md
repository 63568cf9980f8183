# hang-802: `declare-lost` was forgotten if the brokers had already run on their empty disks

**Fixed.** **Found by** a tester, a model, on real processes. The fix of [hang-642](hang-642.md) missed this case.

**How it showed.** Two brokers ran on empty disks, were stopped and declared lost, and started on the same new disks. The shards still waited. No data was lost.

**Cause.** The waiting takeover had announced a segment on the second runs, so `LostDisk` listed both runs. A broker that had the disk of one withdrew the whole record.

**Fix.** It withdraws only the runs whose disk it has. What remains is part of what `declare-lost` told the operator was gone. The takeover still asks the bucket and the witnesses, and leaves a gap.

**Tests.** `TwoBrokersLostTest.aShardGoesOnIfItsBrokersAreDeclaredLostAfterARunOnEmptyDisks`. The test after it holds the limit: a reader that saw a later write still makes the shard wait.

**Cost.** One more commit for each such broker. No attempt failed.
