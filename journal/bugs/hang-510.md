# hang-510: one cut link held a takeover

**Found by** the tester of [loss-20](loss-20.md)'s fix, a model, on real processes, and by its author in the simulator. The first form of that fix caused it.

**How it showed.** A writer could not reach two nodes that hold no log. A shard that it gained took no write for as long as the cut lasted.

**Cause.** `WitnessPoll` waited without limit for all but one of the nodes that the metadata had as up.

**Fix.** It passes over them after 400 ms, once most metadata members have answered.

**Test.** `WitnessTest.aTakeoverNeedsNoWitnessButMostMembers`.

**Cost.** A witness that is cut off is not heard, which is part of loss-20's rest.
