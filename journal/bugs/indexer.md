# Bugs in the indexers

| Bug | Found by |
|---|---|
| Each read of a document opened a new doc-values reader, which allocates a buffer for the segment's largest document: the top source of garbage | An allocation profile at 100,000 writes a second |
| Releasing an old view on the apply lane waited up to 107 ms for Lucene's lock, and gets waited behind it | A contention profile of the same load |
| A range over terms took a bound of any length | `SearchingTest` |
| A bit that flipped in a running indexer's Lucene files gave wrong answers, or made a write miss its document, until the scrub reached it | Reading the code; `DamageTest` ([design](../checked-reads.md)) |
| A commit queued behind a refresh that failed could store the batch's documents with the positions before it, so a restart would apply an `add` twice | Reading what a failed read leaves behind; `StoreTest` |
| Damage that was met while a partition opened left its writer's lock held, so the replica stayed down until the node restarted | The independent check, flipping bits every 0.7 s; `DamageTest` |
