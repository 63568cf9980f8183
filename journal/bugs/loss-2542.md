# loss-2542: a `_delete_by_query` on an index that was being restored answered 200, and deleted nothing

**Fixed** in 0.8.0. **Found by** a tester, a model, from another's reading, and shown on real processes.

**How it showed.** Sent just after the order of a restore, it found no match. The document arrived afterwards, and stayed.

**Cause.** Since [loss-2001](loss-2001.md), writes to such an index get 503. A request that finds nothing sends no write.

**Fix.** A deletion or an update by query gets that 503 before it searches, if a job is filling one of its indexes.

**Cost.** So does one whose pattern matches such an index among others, until the job ends.

**Test.** `WritesDuringJobsTest.soIsOneByQueryThatFindsNothingYet`.
