# hang-341: a reindex logs a batch again for each minute that it waits

**Fixed** in 0.6.0. **Found by** a tester, a model.

**How it showed.** A feed sent 200 documents through the alias while a reindex ran. They had a contrived text, for which the target's `classic` analysis took 0.45 s each. The target had them all after about 100 s, but the job logged them again, and again 60 s later. It was still `following` when the run ended at 234 s, with yellow health. It showed in 2 of 2 runs. Sent straight to the new index, the documents were logged once. 0.5.0 was not tried.

**Cause.** After 60 s, `OutcomeFinder.find` gives `FORGOTTEN` also for writes that are only not applied yet. `TargetWriter.write` then logs the whole batch anew, and keeps its `JobMemory` meanwhile. By reading, that never ends if each copy takes longer than the wait for it. A follower has up to 16 MiB in flight, so indexing under some 250 KB/s should be enough for repeats. Restores use the same writer.

**Fix.** A job asks by `outcomesIfApplied`, which fails transiently until a replica has applied the writes. It logs a batch again only if an outcome is unknown after that, as when every replica has restarted.

**Not taken.** Waiting for the whole batch, and asking then. Replicas keep an outcome for two minutes, so the first ones of a slower batch would be gone each time. `BatchOutcomes` therefore divides a batch that takes over 10 s, by shard and then in halves.

**Cost.** A slow batch has one question open for each of its shards.

**Tests.** `JobWaitsTest.aReindexLogsAWriteOnceThatTakesMinutesToApply` fails without the fix. `aReindexLogsABatchOverSeveralShardsOnce…` runs the division. Replicas that cannot read the log stand in for slow indexing, so no test has outcomes expire in mid-batch.
