# hang-2700: a large checkpoint makes each write roll its segment

**Found by** the simulator. `OtherArchivingSeedsTest` ran out of heap once, at b4ec7d5fa with seed 166, where a drain took 105 simulated seconds. The next commit drew other faults, and passed.

**How it showed.** One shard's rolls sped up from 1.5 to 20 a second under a steady load, and its chain grew by each.

**Cause.** A segment rolls at a size, which counted the checkpoint that opens it. Idempotency keys stay in that for five minutes, so it grew from 8 to 27 kB of a simulated segment's 32. At the full size every write rolls, and writes the whole checkpoint again.
A real segment has 512 MiB, so it takes a writer with a very large heap and few shards. It was not shown on real processes.

**Wrong guesses.** A stuck drain, and the spacing of compaction. Printing each roll's reason settled it.

**Fix.** `SegmentPolicy.fullBytes`: a segment is full at its size or at twice its checkpoint, whichever is more. So checkpoints cost no more than the writes. The other rolls for a checkpoint's sake were paced by the bytes written already.

**Cost.** Such a segment is larger than 512 MiB.

**Test.** `LargeCheckpointTest`.
