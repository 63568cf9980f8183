# crash-90: downloads for new partitions filled an indexer's heap

**Fixed** before any release had it. **Found by** the case of [crash-7](crash-7.md), which a model [ran again](../last-check-of-cases.md).

**How it showed.** After five quick changes of `partitions`, on 150 MB of documents, an indexer of 1 GB ran out of heap in three runs of three. A heap dump had 82 packs of 8 MiB.

**Cause.** To be faster, each download had come to keep four packs on their way, and nothing bounded their sum. Every new partition downloads its parent's snapshot, and so do those that a later order has dropped, until their attempt ends.
Besides, the JDK's stream of an open file keeps the last array that it was given, which was a fifth pack.

**Fix.** All readers of packs on a node share one `MemoryQueue`, of a twelfth of the heap and 256 MiB at most. A download waits its turn for its next pack, and reads ahead only with room that nobody waits for. It writes through a small buffer.

**Not taken.** One pack for each download, as in 0.4.0, is slow from a distant bucket, and still grows with the number of partitions.

**Measured.** The case passes three runs of three. In the two with logs of the collector, the fullest heap after a collection had 517 to 626 MB, against 959 to 1,020, and there was no full collection.

**Tests.** `DownloadsTest`. Without the shared bound, 32 packs are asked for at once, where 6 fit. The small buffer has no test but the case.

**Left.** The indexer's pool does not count these packs, as [crash-4](crash-4.md) says. A dropped partition still finishes its download.
