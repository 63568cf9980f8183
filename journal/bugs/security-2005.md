# security-2005: deleted documents stayed under a forgotten scroll or point in time

**Found by** a tester, a model.

**How it showed.** Under a retention of 10 s, a point in time that was opened for a day kept a deleted document in the indexer's files. So did a scroll of another index. Health was green.

**Cause.** A pin keeps all segments of its partitions, and its life did not depend on the retention. An export had no longest life at all.

**Fix.** A pin that keeps a segment which the store has dropped ends at `Erasure.viewLife`, or sooner if it is unused. An export ends if it stays on one page for that long, and turns health yellow if it is still advancing.

**Rejected.** One short life for all pins: it would end those that keep nothing deleted. Ending an export that advances: a large index could never be exported or reindexed under a short retention.

**Cost.** Under a retention below 16 hours, a pin may end before its `keep_alive`, also when a plain merge dropped its segment. A long export may turn health yellow though nothing was deleted.

**Tests.** In `DeletedWordTest`, those of points in time and of an export.
