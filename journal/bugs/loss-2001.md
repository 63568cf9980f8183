# loss-2001: a restore or a reindex undid acknowledged writes to its new index

**Fixed** in 0.8.0. **Found by** a tester, a model.

**How it showed.** A deleted index was restored under its own name while its feed ran. New prices were acknowledged, and the job's copies then overwrote them.

**Cause.** Only a sentence of the manual kept clients from the index. A reindex also counted its target's documents well before it began.

**Fix.** Writers hold every write to an index that a job is filling, unless its producer is one of the runner's (`FilledIndexes`). That covers a reload from the end of its file on.
The job is stored while its index is held, so no writer can be unaware of it, and a reindex counts during that hold. A gateway refuses such items at once with 503, so that the rest of a bulk goes on.
No format changes: the mark is 29 bits of the producer's nonce. [Other options](../derived-writes.md#keeping-clients-from-a-jobs-index).

**Cost.** The index takes no writes until its job ends. An `_append`, a keyed request or a Java producer waits with all that shares an entry or follows it. An order takes one more hold of a name.
While a node of 0.7.0 is the runner or a shard's writer, writes pass as before.

**Test.** `WritesDuringJobsTest`.
