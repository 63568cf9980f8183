# hang-2007: deleting 900 indexes failed other indexes' writes

**Found by** a tester, a model, on real processes with 256 shards. Other writes failed for 35 to 48 s.

**Cause.** Each of the 230,400 drops went through all the documents that waited to be indexed, to find its own. It also sought two terms in every segment.

**Fix.** `PendingDocuments` links the documents of each scope and shard. `ScopeShards` tells which shards of a scope a segment has, so a drop seeks only where it has documents.
In the tester's case, the slowest request after the deletion took 0.1 s.

**A wrong guess.** The first part was expected to be all. With it alone the case still failed: a write got 500 after 8 s, and samples showed the seeks.

**Cost.** Two references for each pending document. From the first drop on, each segment keeps the names of its scopes, and a scope's first drop reads up to 512 of its rows there.

**What is left.** Drops are applied in their turn, like any other backlog of cheap writes, so on an indexer that is behind, another index's write waits for them.

**An attempt that failed.** Drops were made to end a stint of `Congestion` after 64 of them, and to yield in its pass. The work before the other write, after 200 deletions in 32 shards, fell from 211 times that after one deletion to 49 times, where the test allows 5.
The pass has to read every drop to find what lies behind it, and `Overtaking` keeps an entry for each, which would be over 30 MB in the tester's case. It was not kept.

**Tests.** `PendingDocumentsTest` and `DropCostTest`. `ManyDeletionsTest` shows what is left, and is expected to fail.
