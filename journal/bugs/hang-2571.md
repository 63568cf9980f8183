# hang-2571: a writer began to pace feeds when there were none

**Fixed** in 0.8.0. **Found by** a model, when another change reshuffled the simulator's draws.

**How it showed.** Ten seconds after a flood had ended, `paced_shards` rose again for two seconds.

**Cause.** One copy had been left to itself as far slower. When it counted again, its old backlog looked like a new flood.

**Fix.** `FeedCredit` begins a limit only within 2 s of a write. The next write has the copies asked again at once.

**Cost.** A flood that meets such a backlog is limited one report later.

**Test.** `FeedPacingTest.aFloodIsSlowedWhileGetsAndSmallChangesGoOn`, at its present draws.
