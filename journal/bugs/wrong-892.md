# wrong-892: an idle shard aged its deletions in an outage

**Fixed.** **Found by** the tester of [wrong-850](wrong-850.md)'s fix, a model, on real processes.

**How it showed.** The brokers and the bucket were paused for 63 s, and nobody wrote. Afterwards older external versions brought back 8 of 8 deleted documents.

**Cause.** A writer saw no outage while any backend answered its knocks, and an object-log service answers without its bucket.

**Fix,** for shards on brokers. Only the silence of a shard's own backend counts. `DeletionAgeTest.anIdleShardsDeadBrokersDoNotAgeItThoughAServiceAnswers` fails without it.

**Cost.** An idle shard on a dead backend remembers for longer, although a write would have made it fall back.

**Fix,** for the rest. A service that answers does not show that its bucket takes writes, nor a broker that its disk does. So while an idle shard remembers a deletion, its writer [probes the backend](../idle-time.md) each second.
`anIdleShardsDeadBucketDoesNotAgeIt` failed first, and `itsAgeTakesNoPositionAndThenTheClusterGoesQuiet` shows that the probes end.

**A slip.** The first form of the fix also asked an unwritable log for its segment, which would have stopped the writer. Reading caught it a minute later.

**Tried again** by a tester, a model, on real processes. A mock bucket refused only puts for 72 s, in which both writers were killed. The idle shards on it still refused all 22 older versions, while one on brokers had forgotten.
