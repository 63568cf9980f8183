# hang-486: a stuck job held up every other, and a reindex's ids were not counted

**Found by** a tester, a model, by reading. It was not shown on real processes.

**Cause.** All of a gateway's jobs waited in one queue for `JobMemory`, and a step keeps its room until its writes are applied. At 256 MiB, two batches fill it.
A `Follower` looked at the number of its ids only before each of 64 reads, each of which could add 65,536, and no budget had them.

**Fix.** A job takes of the shared room only what is free, and else runs one step at a time from the node's pool. A get that fails gives its room back before it is tried again.
A round ends at 4 MiB of ids, also within a page, and the pool counts that.

**Test.** `StuckJobTest`. The bound on ids has no test of its own.

**Cost.** A round has about 25,000 short ids in place of 65,536. Speed was not measured.

**Left.** Each stuck job still keeps up to 16 MiB of the pool, beside what they have of the shared room.
