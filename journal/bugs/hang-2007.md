# hang-2007: deleting 900 indexes failed other indexes' writes for 35 to 48 s

**Fixed. Found by** a tester, a model, on real processes with 256 shards.

**Cause.** Each of the 230,400 drops went through all the documents that waited to be indexed, to find its own.

**Fix.** `PendingDocuments` links those of each scope and shard, which also replaces its set of notes.

**Cost.** Two references for each waiting document, and a look-up as it comes. Not timed.

**Test.** `PendingDocumentsTest` holds the lists right. The time is shown only by the tester's case.
