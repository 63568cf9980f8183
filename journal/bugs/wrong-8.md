# wrong-8: the guard misses a very slow target, or trips in silence

**Found by** the testers of leads and of suspects, who were models.

**How it showed.** With `--max-p99 200ms` the guard tripped at waits of 0.4 s, and never at 1.5 s. A guard whose rollback was refused, because the backend to return to had been removed, said nothing.

**Cause.** A writer records a wait when it ends, so a second with no answers has a p99 of 0. `Pacer` took that for a fast second, and counted its 2.5 s anew. It also swallowed the refusal.

**Fix.** A writer counts as slow until it reports fast answers, or none for 5 s. That is kept for each writer, since another's fast answers would fill the gaps. The guard trips only on a second that
was measured as slow, so one slow write and then silence trips nothing. A refused rollback is in health for as long as the plan is unfinished.

**Where else I looked.** The limit on refusals needs only one second. The soak counts a silent second as calm, but a write is answered or refused within 2 s, which starts it again.

**Tests.** `PlanTest.theGuardRollsBackATargetThatIsTooSlowToAnswerInEverySecond`, `PacerTest`.

**Cost.** None measured. **Left.** A new coordinator forgets a refused rollback until the guard trips again.

**The fix's own bug.** A new tester had one slow write on a quiet writer, and one slow second on another 4 s later, roll a switch back. Each writer now has its own spell: `PacerTest.twoHiccupsOfTwoWritersAreNoSlowSpell`.

**The first case's set-up is now refused,** since a backend that a guard may roll back to cannot be drained. Its replacement lets cleanup empty that backend, removes its service, kills the target's, and asks the same of health. It passed, and a tester judged it as strict.
