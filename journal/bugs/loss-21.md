# loss-21: a spare broker left with a takeover's second copy

**Found by** reading (a model), as a suspicion. It was reproduced in the simulator, and not on real processes.

**How it showed.** With two holders lost, a takeover copies the segment to a spare, which the segment names only later. If that step was slow, `remove` let the spare go. The third holder then lost its disk, and the writes with it.

**Cause.** `LetGo` looked only at the segments that name the broker. A refill did not ask a broker that is leaving, either.

**Fix.** A broker that is not lost stays while any segment of its backend has two lost holders (`ClusterState.segmentsNeeding`), and `Census` asks it. No other copy is made on a broker that no segment names, but for a drain's, whose original stays.

**Wrong guess.** Stopping the third holder first shows nothing: the spares then cannot leave, for other segments' sake.

**Test.** `TwoBrokersLostTest.aSpareThatMayHaveATakeoversCopyStaysUntilTheSegmentHasMoved`. The change to `Census` has none of its own.

**Cost.** While a segment has lost all its copies for good, a running broker is removed only once cleanup has passed that, or by stopping it and declaring it lost.
