# hang-6: retries multiply their own work

**Open. No fix was tried.**

**Found by** the testers of the log and the object log, the stress tester and a reviewer (models).

**How it shows.** A takeover starts another tail repair each second. Failed listings turn 20 MB of log into 1.3 GB of packs. On a narrow link no upload ends.

**Cause.** `Takeover.ask` repeats a seal that is still repairing. `Compactor.round` stores a new pack whenever `VerifiedPuts` could not check the last. `S3Bucket.TIMEOUT` is fixed.

**Test,** expected to fail: `FailingCallsTest.aPackThatCannotBeListedIsNotStoredAgainAndAgain`.
