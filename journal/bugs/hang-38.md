# hang-38: a drain waits for the first coordinator, although only that one is cut off

**Fixed.** A tester's lead (a model's), shown in the simulator.

**How it showed.** The first coordinator reached the metadata, but not the drain's target. The drain made no progress, and the second coordinator stood by.

**Cause.** Two that drain at once cancel each other's copies, so only the first that was up did.

**Fix.** One whose copies have only failed for a minute goes to the back of the line, and says so in its heartbeats (`DrainTurns`). It keeps its turn while a long copy is under way, so one segment that nobody can copy does not restart the others.

**Test.** `AvailabilityTest.aDrainGoesOnWhenOnlyTheFirstCoordinatorIsCutOffFromItsTarget`.

**Cost.** The drain still waits for that minute. While a backend is dead for all, the coordinators take turns, and each names its last failure in health.
