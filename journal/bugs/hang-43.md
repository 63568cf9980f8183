# hang-43: nothing slowed a feed that outran the indexers

**Found by** a tester (a model), on real processes.

**How it showed.** After 3 minutes at 1.8 times the indexers' rate, nearly every get failed for over 5 minutes, nine in ten document writes got 500, and searches were 166 s old.

**Cause.** An `_append` or a Java producer waits only for the log, and a get waits until its shard is applied.

**Fix.** Writers [pace the feeds](../pacing-feeds.md).

**Tests.** `FeedPacingTest`, `ShardPaceTest`.
