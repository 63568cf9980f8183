# hang-1613: a writer that was 30 times slower than the others kept its shards

**Fixed. Found by** a model, in the second run at full size. A writer on a machine that had lost 44% of its CPU had a median wait of 0.8 to 1.1 s for most of a minute, where the median writer's was 25 ms. Its six shards of 256 set the cluster's p99.

**Cause.** Shards left only a writer that failed. This one answered, and confirmed its writes.

**Fix.** `Laggards` compares each writer's median wait with the median writer's on the same backend. One that is four times slower, and over 150 ms, for 5 s on end gives up half of its shards, and gets them back [in steps](hang-1610.md).
It keeps its last shard. A writer with twice the median's load is left alone, since its heir would be as slow, and so is every writer of a cluster with fewer than three.

The factors were fitted to that run's samples. The fix did not run on many machines. On one, with four writers and one run each:

| One writer is stopped and woken in turn | Result |
|---|---|
| 100 ms stopped, 2 ms running | It gave up 3, 1 and 1 of its six shards, 5 s apart. Writes to its last shard kept the p99 at 0.6 s |
| 200 ms stopped, 15 ms running | Not seen as a laggard, and the p99 stayed at 0.2 to 0.4 s. Its writes presumably waited in its sockets, which its own figures leave out |

**Test.** `StarvedWritersTest.aWriterThatIsFarSlowerThanTheOthersKeepsOnlyWhatItCanCarry`, and the two after it.
