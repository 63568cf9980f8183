# Bugs in the indexers

| Bug | Found by |
|---|---|
| Each read of a document opened a new doc-values reader, which allocates a buffer for the segment's largest document: the top source of garbage | An allocation profile at 100,000 writes a second |
| Releasing an old view on the apply lane waited up to 107 ms for Lucene's lock, and gets waited behind it | A contention profile of the same load |
| A range over terms took a bound of any length | `SearchingTest` |
