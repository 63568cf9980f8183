# loss-1340: a deletion with a small `size` and no source deleted every match

**Fixed before any release.** It is what [loss-1130](loss-1130.md) left. **Found by** a tester, a model, which sent the same requests to real processes of 0.6.0 and of this release.

**How it showed.** A `_delete_by_query` with `"size": 3` and `"_source": false` deleted all ten matches, where 0.6.0 deleted three. OpenSearch deletes all ten too.

**Cause.** Any `size` beside `"_source": false` was taken for the batch of OpenSearch's high-level Java client. But Spring Data puts a query's `maxResults` there, by its source; it was not run.

**Fix.** Only that client's default, 1000, is taken so. Any other needs `max_docs`, as it does without `_source`.

**Cost.** A program that sets that client's batch size gets 400 until it sets `max_docs` too. Under 0.6.0 its deletions stopped after one batch. A limit of just 1000 cannot be told from the default, since the requests are the same bytes.
It gets OpenSearch's answer: of 2,500 matches both servers delete all, in three batches (`IndexDifferentialTest`). A refusal would fail every deletion of that client.

**Test.** `WritesByQueryTest.aDeletionWhoseSizeMayBeMeantAsALimitDeletesNothing`, whose form with `_source` failed first. `SpelledOutDefaultsTest` keeps the default.

On real processes, the same request now gets 400 and deletes nothing.
