# wrong-32: 409 for a request that was logged

**Found by** a fixed seed of the simulator, after other changes had shifted its draws. Not shown on real processes.

**How it showed.** An `_append` through an alias reached a writer that had been deposed and did not know it. The alias was then removed, and the heir logged the resend for an index of the alias's name.
A further copy reached the old writer, which answered 409: the sequence had been used with other content. The write was in the log.

**Cause.** The writer judged the conflict by an entry that it had taken and could never release. Only what is released is known to be in the log.

**Fix.** While the entry that holds a sequence or an idempotency key is not released, other content is refused retryably (`ShardLog.conflict`).

**Looked at too.** A resend's acks and an inquiry's answer already waited for the release. A sequence below a pending one still gets 409, since its own sender has gone on.

**Test.** `StaleAnswersTest.aDeposedWriterDoesNotSayThatARequestConflictsWithOneThatItNeverReleased`.

**Cost.** A real conflict with a request that is under way gets its 409 about 200 ms later, or 503 if the shard is stalled.
