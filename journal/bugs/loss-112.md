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

## Through the bucket's copy of the brokers' log

A model found this in the simulator, while it checked which tests `archive=on` had changed. It was not tried on real processes.

**Cause.** A drop that was logged on a debt is packed like any write, so it outlives the brokers. It takes a bucket that stores packs while the metadata's archive is behind.

**Fix.** Writes also wait for the indexers if a rebuilt chain has a segment in spare packs. Asking the recovered setting would not do, since its change may have been lost with the same debt.

**Cost.** After the loss of every disk, a cluster that has written to brokers takes no write until its snapshots are fetched and its log is applied. Packing nothing while a debt is open would avoid that, but a service that is cut off from the metadata does not know of the debt.

**Test.** `norDoesOneThatOnlyTheBucketsCopyOfTheBrokersLogHas` loses 5 of 8 writes without the fix, and none with `archive=off`.
