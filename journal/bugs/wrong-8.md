# wrong-8: the guard misses a very slow target

**Open. No fix has been tried.** Found by the testers of leads and of suspects, who were models.

**How it shows.** With `--max-p99 200ms` the guard trips at waits of 0.4 s, and never at 1.5 s. A guard whose rollback is refused, because the backend to return to has been removed, says nothing.

**Cause.** `Meter` records a wait only when it ends, so a second with no answers has a p99 of 0, and `Pacer` takes it for a fast one and counts its 2.5 s anew. `Pacer.isAllowed` swallows the refusal.

**A fix** would count the writes that still wait, and put a refused rollback in health.

**Test.** `PlanTest.theGuardRollsBackATargetThatIsTooSlowToAnswerInEverySecond`, expected to fail. With waits of 0.4 s it passes. The silent guard has no test.
