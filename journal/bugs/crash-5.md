# crash-5: a failover stops the heir after many short-lived producers

**Open, and not yet tried.** Found by the tester of the log, a model: 3,000 jobs on 1,024 shards, and a writer of 512 MiB.

Producers are bounded for each shard, and not for a writer. By reading, so are idempotency keys at a takeover. A lower limit for each shard would weaken the promise of 16,384, so a fix needs a packed table,
as keys have, and a budget for the whole writer.

**Test,** expected to fail: `ProducerTableTest.theTablesOfAllShardsFitInHalfOfASmallWritersHeap`.
