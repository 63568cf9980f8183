# hang-2007: deleting 900 indexes fails other indexes' writes

**Open, and narrowed. Found by** a tester, a model, on real processes with 256 shards. Other writes failed for 35 to 48 s.

**Cause.** Each of the 230,400 drops went through all the documents that waited to be indexed, to find its own. And other indexes' writes wait behind all those drops.

**Fixed so far.** `PendingDocuments` links the documents of each scope and shard, which also replaces its set of notes. That costs two references for each, and a look-up as it comes; it was not timed.

**A wrong guess.** That was expected to be all. The tester's case still failed, on three busy cores, with writes refused for over 28 s.
Samples of the indexer then showed `StoredSegment.documentsOf`, which seeks two terms in every segment for each drop.

**Left to try.** Pass over segments that lack the scope, and let other indexes' writes overtake drops.

**Tests.** `PendingDocumentsTest`. `ManyDeletionsTest` is expected to fail.

**What is left.** That case still fails on three cores of a busy machine, in two runs of two: another index's first write got 500 after 8 s, and its second took 3 to 4 s. The indexer used over 12 s of CPU. Samples show `Notes.end` purging through `StoredSegment.documentsOf`, which seeks a term in every segment for each drop.
