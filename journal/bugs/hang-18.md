# hang-18: a drain filled its target

**Fixed,** within the limits under "Left". **Found by** reading (a model), as a suspicion. It was reproduced in the simulator, and not on real processes.

**How it showed.** A drain of more history than its target had room for filled the target's disks. The shards there could not fall back either, since a drained backend is excluded.

**Cause.** Only a switch looked at the room.

**Fix.** A new drain is refused unless all that drains into the target fits, with a quarter to spare (`FreeSpace`). The coordinator asks the same each second, and otherwise begins no copy and says why.

A drain into a backend whose servers had been removed was accepted too, and waited for ever. It is refused (`StaleGroundsTest`).

**A tester broke that fix** on real processes, in two ways. Segments that a takeover ended have no recorded size, so after one restart a drain of 400 MB counted as empty. And one large broker raised the room, although it holds only one copy.
The room now counts one copy for each node. `DrainRoom` also watches the copies under way, whatever was estimated: they may take an eighth of the remaining room each second, and end at an eighth of the most that the target has had.
They only paused at first. A new tester showed that live writes then filled the rest, while the unfinished copies kept their room. They are now given up, and tried again after 10 minutes or with more room.

Another tester restarted the one small broker of three, on real processes. The room seemed ten times larger while it was down, that counted as the most that the target had had, and the drain stopped for good.
The most is now kept for each server, and only those that report now are counted (`aDrainGoesOnAfterItsSmallestBrokerHasBeenDown`).

Copies were also placed without regard to room, so two small brokers of five filled. A copy now avoids those with less than half the room of three others (`Backend.placeAvoiding`).

**Tests.** `FreeSpaceTest`, `FullDiskTest.aDrainWaitsForRoomAndLeavesItsTargetWritable` and `aDrainFillsNoSmallBrokerWhileLargeOnesHaveRoom`, and the gateway's `PlansTest.aDrainThatCannotFitIsRefused`.

**Cost.** A drain begins up to a second later. One that would have fitted only thanks to cleanup has to wait for that.

**Left.** An outside bucket reports no room. A drain of segments with no recorded size is accepted and then waits, where one of known size is refused; the segments that it has finished stay, and may leave writes only an eighth of the room.
A copy never gives up a zone for room, so a zone that has only small brokers can still fill, as it does with live writes.
Copies pause while the metadata does not answer.
