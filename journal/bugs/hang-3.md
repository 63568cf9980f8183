# hang-3: idle shards are taken from a live writer while their backend is dead

**Open. No fix was tried.** Found by the log and leads testers (models), on real processes.

**How it shows.** The object log dies while nobody writes, so no shard falls back. The balancer, or `remove` of a writer, then moves the shards. They close until the backend returns, and `rollback` hangs.

**Cause, by reading.** A move is a takeover, which must seal the open segment; only the present owner can leave it without asking. `Balancer.isMovable` does not ask whether the backend answers, `Fitness` marks a writer
as fit when nobody reaches the backend, and `MemberCommand.Dismiss` moves a writer's shards at once.

**Test.** `AvailabilityTest.aWriterThatIsRemovedKeepsItsShardsUntilTheyHaveLeftADeadBackend` is expected to fail. It passes without the removal.

**A starting point.** Move a live writer's shard only to a writer that has just reached its backend, as `Handover` does, and let a leaving writer keep the others until then.
