# hang-860: one stall made the guard roll back a sound switch

**Fixed, with a rest. Found by** the fixer of [hang-203](hang-203.md), a model, on five crowded cores. It later failed `StockClientsTest` at a load near 150, and another model found the trigger.

**How it showed.** A plain `switch` was rolled back with "197 of 197 writes to objects were refused in a second", though every client got 200. One stall of 2 s was enough.

**Cause.** A writer answers `DELAYED` after 1.8 s, and a gateway whose client waits longer just asks again. The guard counted that as a refusal, and judged a single second, with no look at the source.

**Fix.** [A guard that compares](../guard-that-compares.md). Trouble must outlast a stall, the source must do clearly better, and late writes are no longer called refused.

**Wrong guess.** That pauses of 0.7 s in every 1.5 s were the cause. They rolled back none of 24 simulated switches, since a write must wait for 1.8 s.

**Cost.** A bad target is rolled back up to 4 s later. Its shards leave it as soon as before.

**Tests.** `GuardTest.oneStallRollsNothingBack`, and `PacerTest`.

**On full cores.** A tester, a model, saw both of two cold clusters rolled back beside five CPU hogs a core. [Such a target now gets time to warm up](../guard-that-compares.md#a-cold-target-on-full-cores), as `CrowdedSwitchTest` checks. The last step of that, for stays in vain, was run only in the simulator. That time is bounded, so cores that are fuller still can cause a rollback. On real processes, a service's stall of 2 s with fallback excluded rolled nothing back.
