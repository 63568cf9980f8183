# wrong-27: a replica that was cut off from the log answered searches of any age

**Fixed.**

**Found by** a tester's reading, a model's. Its fixer reproduced it in the simulator.

**How it showed.** With its peers down, a replica that reached no writer gave 200s that lacked every write since the cut, for as long as that lasted.

**Cause.** A lagging replica answers when no other can, and one that gets nothing counted as merely lagging.

**Fix.** After 10 s without a record of a shard that may have more, it refuses every search until it has reached tails that it asked for afterwards. A shard may have more if its tail is ahead,
or if its tail cannot be learnt although the metadata gives it a writer that is up and an open segment.

**A tester's reading of the fix.** While one shard had no writer, the others' tails were never asked for again, so a cut from them went unnoticed. After 3 s they now are, every second.
Test: `LagTest.aCutIsNoticedWhileAnotherShardHasNoWriter`.

**Wrong guess.** Refusing whenever a tail is unknown. That would stop searches while all writers are down, when nothing can be written.

**Tests.** `LagTest.aReplicaIsCutOffOnlyIfWritesMayBeAcknowledgedThatDoNotArrive`, and `StaleAnswersTest.anIndexerThatIsCutOffFromTheWritersStopsAnswering`.

**Cost.** Searches get 503 while every replica of a partition is cut off, or waits for a stretch of the log that cannot be read.

**Left.** The first 10 s of a cut. Once cut off, a replica refuses until every shard of its partition has a writer again.
