# hang-861: steady hiccups excused a bucket that takes only probes

**Fixed. Found by** a model, as a rest of [hang-203](hang-203.md).

**How it showed.** The target's service stalled for 0.3 s in every 2 s, and its bucket passed probes and took no data. A minute later the guarded switch was still running.

**Cause.** While knocks came late, the guard blamed a backend only once no probe had been in time for 2 s. These probes were in time.

**Fix.** Hiccups no longer excuse a target by themselves: [the guard compares](../guard-that-compares.md) it with the source. `Stays` counts the stays in a row in which a backend took next to nothing, and the second rolls the switch back.

**Wrong guess.** That such a stay confirms no write at all. The put that began before the cut was linked still passed, so each stay looked useful.

**Cost.** Writes meet such a bucket twice before the rollback, where steady nodes used to meet it once.

**Tests.** `CrowdedSwitchTest.norDoHiccupsEveryFewSeconds`, and `GuardTest.aTargetThatStallsSoonAfterEachReturnIsRolledBack`.

**Tried again** by a tester, a model, on real processes. A mock bucket took only small puts. With the service stalling 0.3 s in every 1.5 s, the switch was rolled back after 45 s; with the writer and a broker stalling too, after 12 s. No write failed.
