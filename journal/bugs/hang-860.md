# hang-860: a guard rolls back a switch to services that are paused half of the time

**Open, and no test shows it.** **Found by** the fixer of [hang-203](hang-203.md), a model, on real processes on five crowded cores.

**How it showed.** The target's services were paused for 0.7 s in every 1.5 s. Three of four guarded switches were rolled back, as 1.3 to 8% of a second's writes were refused.

**Cause.** Not known.

**What failed.** No switch was rolled back in 24 simulated runs with those pauses: in step and out of step, at three rates of writes, and with every other node starved too. `CrowdedSwitchTest.aGuardedSwitchToServicesThatArePausedHalfOfTheTimeFinishes` is one of them, and passes.

Nor was any of four on real processes, with one such service, 8 shards and about 700 writes a second on three cores.
