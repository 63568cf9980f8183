# hang-3: idle shards were taken from a live writer while their backend was dead

**Found by** the log and leads testers (models), on real processes.

**How it showed.** The object log died while nobody wrote, so no shard fell back. The balancer, or `remove` of a writer, then moved the shards. They closed until the backend returned, and `rollback` hung.

**Cause.** A move is a takeover, which must seal the open segment; only the present owner can leave it without asking. The balancer did not ask whether the backend answers, and `Dismiss` moved a writer's shards at once.

**Fix.** Both ask `TakeoverOutlook`. It needs two of the segment's brokers in their first run that answer the heir, or a service that answers it and can read its bucket. A running writer that is removed keeps each shard until then, and `Handover` moves it.

**The first fix went too far,** as a new tester found: a bucket that only refused deletes held up `remove` for good (`anUnfitBucketHoldsUpAWritersRemovalOnlyIfItCannotBeRead`).

**Looked at too.** `Handover`'s other moves take a shard only from a writer that cannot write. A writer that restarts or is judged down has lost its means to leave the backend anyway.

**Tests.** `AvailabilityTest.aWriterThatIsRemovedKeepsItsShardsUntilTheyHaveLeftADeadBackend` and `theBalancerLeavesIdleShardsOnADeadBackendWithTheirWriter`.

**Cost.** While a backend is dead or its bucket cannot be read, its shards are not balanced, and `remove` of their writer waits. Stopping that writer moves them regardless.

**Left.** A backend that dies within about half a second before a move, or during it, still closes the shards that move, as it would after any takeover.

**Two more inputs.** A tester (a model) removed a writer 3 s after an outside bucket had died, and its idle shards closed: a service reports that only after up to 15 s. A planned move now needs a service
that has read the bucket within 0.6 s (`BucketTries`), which costs it a round trip. And, by reading, a leaving writer got no dead writer's shards although no other ran; it now does.
The tests are `AvailabilityTest.idleShardsStayWithTheirWriterJustAfterTheBucketHasDied` and `aWriterThatIsLeavingTakesOverWhenNoOtherRuns`.
