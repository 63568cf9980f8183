# hang-861: steady hiccups excuse a bucket that takes only probes

**Open.** **Found by** a model, as a rest of [hang-203](hang-203.md).

**How it shows.** The target's service stalls for 0.3 s in every 2 s, and its bucket passes probes and takes no data. A minute later the guarded switch is still running, and has not been rolled back.

**Cause,** by reading. While knocks come late, `Suspicion` blames a backend only once no probe has been in time for 2 s. These probes are in time.

**Not tried.** Blaming a backend that is left several times in one switch. Sound ones on full cores are left too, so that risks hang-203 again.

**Test.** `CrowdedSwitchTest.norDoHiccupsEveryFewSeconds` is expected to fail. With one hiccup, the switch is rolled back.
