# hang-18: a drain filled its target

**Found by** reading (a model), as a suspicion. It was reproduced in the simulator, and not on real processes.

**How it showed.** A drain of more history than its target had room for filled the target's disks. The shards there could not fall back either, since a drained backend is excluded.

**Cause.** Only a switch looked at the room.

**Fix.** A new drain is refused unless all that drains into the target fits, with a quarter to spare (`FreeSpace`). The coordinator asks the same each second, and otherwise begins no copy and says why.

A drain into a backend whose servers had been removed was accepted too, and waited for ever. It is refused (`StaleGroundsTest`).

**Tests.** `FullDiskTest.aDrainWaitsForRoomAndLeavesItsTargetWritable`, and the gateway's `PlansTest.aDrainThatCannotFitIsRefused`.

**Cost.** A drain begins up to a second later. One that would have fitted only thanks to cleanup has to wait for that.

**Left.** An outside bucket reports no room, and a segment that a takeover ended has no recorded size.
