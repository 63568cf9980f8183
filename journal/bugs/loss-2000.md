# loss-2000: a reload undid its file after an `_update_by_query`, a reindex or a restore

**Fixed** in 0.8.0. **Found by** a tester, a model.

**How it showed.** With no fault, `load --replace` exited 0, and the alias had every old price and every dropped product again.

**Cause.** `WriteFollower` repeated each write after `--since` as if a client had just sent its content. What the cluster derives from old documents is older than its timestamp.

**Fix.** `Provenance.of` alone says what a reload does with a logged write. A client's is repeated. A document that `_update_by_query` put back as it was is left out.
A copy of unknown age fails the job: one by a job, by `_reindex`, by the load of an export, or by an `_update_by_query` that drops fields.
If a job has filled the index since that time, the order is refused before the file is loaded. The options are in [derived-writes.md](../derived-writes.md).

**Cost.** Such a reload needs a later file. Until `set format=latest`, so does one after a `load` of `create` actions, which cannot be told from a `_reindex` through a node of 0.7.0.
A reload that a node of 0.7.0 runs has the bug.

**Left.** An earlier reload's rows are a client's writes in the log. They are known by its job's record or by its alias, so both have to be gone, 32 jobs later, for a file from before it to be undone.

**Tests.** `ReloadOfCopiesTest`, `ProvenanceTest`.
