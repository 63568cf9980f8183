# wrong-19: the guard rolls back on an old verdict

**Found by** this round's tester of the core, a model.

**How it showed.** Just after an outage of objects, a guarded order for one shard passed its preflight and was rolled back: "objects stopped answering 1 of the writers".

**Cause.** An order cleared the verdict on its target only in the writers of its shards, and the guard heeds every writer's.

**Fix.** Every writer clears it when it sees a new plan. Heeding only the order's writers would have missed one that has lost its shards because it cannot reach the target.

**Test.** `PlanTest.theGuardDoesNotTripOnTheOldVerdictOfAWriterThatTheOrderGivesNoShard`.

**Cost.** An order also sends other shards that had fallen back to try the target again. Not measured.

**Left.** A writer that is paused across the order can report its old verdict for a second after it wakes.
