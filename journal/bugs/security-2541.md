# security-2541: fields that an index began to hide during its reindex or reload showed in the new index

**Fixed** in 0.8.0. **Found by** a tester, a model, from another's reading, and shown on real processes.

**How it showed.** A mapping got `_source.excludes` while its alias was reindexed, and a value was written. After the swap, a token with only `read` got it. A reload failed at its swap, but had copied the value to an index that anyone could read.

**Cause.** The two mappings were compared only when the job was ordered.

**Fix.** That change of the mapping gets 409 until the new index hides the fields too (`NewlyHidden`). Failing the job instead would need a stored record of what was hidden at its start, since a reindex may show fields on purpose.
The change and a job's order conflict with each other, so neither slips past the other's check. No test forces that race.

**Cost.** One more step for whoever hides a field during a job. A node of 0.7.0 does not check it.

**Test.** `WritesDuringJobsTest.itsSourceHidesNoFieldThatItWouldShow`.
