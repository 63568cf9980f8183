# hang-2340: a drill stopped production when the mirror's store was briefly down

**Fixed** in 0.8.0, and in no release before that. **Found by** a model as tester of [loss-2004](loss-2004.md)'s fix, on real processes and a mock of S3.

**How it showed.** `promote` ran with no option beside a healthy cluster, as the manual of 0.7.0 has it for a drill. The mirror's store answered everybody with 503 for 17 s. The promotion went through, and the cluster refused every write.

**Cause.** `promote` waited 15 s for a sign of life. Its retries rode out the outage, and that time counted as the cluster's silence, although nobody could have answered.

**Fix.** It counts 15 looks that the bucket has answered, a second apart. So a store that is down or slow gives the cluster more time too.

**Cost.** A failover without `--stop-old` takes longer by the time of those 15 gets.

**Test.** `ReplacedClusterTest.anOutageOfTheBucketIsNotTakenForSilence`.
