# wrong-672: idle time before a takeover ages no deletion

**Fixed.** **Found by** a developer, a model, who looked for what the outside judge had stopped demanding.

**How it showed.** A document is deleted, its shard is healthy but idle for over 60 s, and then changes hands. An older external version still gets 409, for up to 60 s more. The manual leaves only outages out of the 60 s.
A shard with no writes, and a takeover every minute, never forgets. Nothing is lost, and no deleted document returns.

**Cause.** An heir skips all time since the shard's last batch, since it cannot tell that from a wrong date (`ShardClock`). The judge (`in_running_time`) had copied that rule.

**One fix was built and taken out** (`cfaf1cc8`). Owners committed their shards' idle time, which an heir credited. It passed its tests, and caused [wrong-780](wrong-780.md).

**Fix.** Owners commit the running time of an idle shard, from which outages are left out: [idle time](../idle-time.md) has the options and the cost.

**Tests.** `DeletionAgeTest.itAgesWhileTheShardIsIdleBeforeATakeover` failed first. `idleTimeAddsUpAcrossTakeovers` holds both ends of the 60 s, and `anHeirTakesNeitherAnEarlierNorALaterOutageOfTheBucketForIdleTime` guards against wrong-780.

**Tried again** by a tester, a model, on real processes. Each of two writers was killed once in the idle minute. An older version got 409 at 55 s, and 201 at 72 s.
