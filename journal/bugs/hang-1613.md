# hang-1613: a writer that was 30 times slower than the others kept its shards

**Fixed. Found by** a model, in the second run at full size. A writer on a machine that had lost 44% of its CPU had a median wait of 0.8 to 1.1 s for most of a minute, where the median writer's was 25 ms. Its six shards of 256 set the cluster's p99.

**Cause.** Shards left only a writer that failed. This one answered, and confirmed its writes.

**Fix.** `Laggards` compares each writer's median wait with the median writer's on the same backend. One that is four times slower, and over 150 ms, for 5 s on end gives up half of its shards, and gets them back [in steps](hang-1610.md).
It keeps its last shard. A writer with twice the median's load is left alone, since its heir would be as slow, and so is every writer of a cluster with fewer than three.

The factors were fitted to that run's samples. The fix did not run on machines.

**Test.** `StarvedWritersTest.aWriterThatIsFarSlowerThanTheOthersKeepsOnlyWhatItCanCarry`, and the two after it.
