# loss-112: a lost deletion on an added object log takes writes from after the recovery

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), on real processes.

**How it showed.** Shards are on an added object log, the first bucket is out, an index is deleted, and every disk is lost. In both of two runs, 21 of 40 writes that were acknowledged after `recover --accept-loss` vanished.

**Cause.** It is the second form of [loss-80](loss-80.md). `recover` held writes only if brokers remained, but an added object log's bucket keeps a drop too.

**Fix.** It also holds them if the cluster has had an added object log. The first fix asked only the recovered state, and missed one that was added during the outage, so every service that `recover` knows of counts.
One that it does not know of may still join before the shards are rebuilt. So after the loss of every disk, writes wait until all shards are rebuilt. If an unknown broker or service has joined by then, they wait for the indexers too.
Always waiting for the indexers would make writes wait for every snapshot. Leaving unknown services out of rebuilds would lose writes that they have.

**Cost.** After the loss of every disk, one shard whose rebuild waits holds the writes of all.

**Test.** `LostDeletionTest.norDoesOneOnAnAddedObjectLogWhenEveryDiskIsLost` loses 5 of 8 writes without the fix, and so does `norIfRecoverNeverKnewOfThatLog` without its last part.
Those tests now append through a writer. A request to the paused indexer's gateway had looked like a held write, and failed one of them.
