# hang-640: one rotten spare pack stopped a recovered cluster, and `--accept-loss` could not free it

**Fixed** in 0.8.0, from `set format=latest` on. **Found by** a tester, a model, on real processes.

**How it showed.** A bit flips in a spare pack that is not its segment's last, and that no snapshot covers. Then every disk is lost.
After `recover --accept-loss`, writes and searches got 503. Another run changed nothing.

**Cause.** The rebuild read only the last pack, and took the whole segment. Neither an indexer nor a takeover could pass the block, and a chain could not express a gap inside a segment.

**Fix.** After `recover --accept-loss`, each takeover has the object log read what the indexers will replay, and on a failure what it replays itself (`DamageSurvey`).
What the bucket answers to lack, or has damaged, becomes a [hole](../holes.md). The table of producers is rebuilt across it. This holds for spare packs and for the log on objects, and also if the metadata is whole, so a cluster that is stuck already gets out by one more run.

If the only checkpoint is lost, the writes are kept and earlier producers are refused. A segment that the archive lacks, and whose opening is lost, has no known place, and is given up whole.

**Cost.** After such a recovery, a shard opens only once its log since the snapshot has been read. This was not timed. An indexer whose disk had the lost write is rebuilt without it.
A bucket that answers for an object only with errors keeps the shard waiting, since that proves no loss.

**A rejected draft** ended the segment before the block. That gives up every sound write in the rest of the segment.

**Tests.** `RottenPacksTest` (the two tests `aLostBlockThat…BecomesAGap` failed before) and `HolesTest`. The fix was run only in the simulator.
