# wrong-672: idle time before a takeover ages no deletion

**Open.** **Found by** a developer, a model, who looked for what the outside judge had stopped demanding.

**How it shows.** A document is deleted, its shard is healthy but idle for over 60 s, and then changes hands. An older external version still gets 409, for up to 60 s more. The manual leaves only outages out of the 60 s.
A shard with no writes, and a takeover every minute, never forgets. Nothing is lost, and no deleted document returns.

**Cause.** An heir skips all time since the shard's last batch, since it cannot tell that from a wrong date (`ShardClock`). The judge (`in_running_time`) copies that rule, and still does.

**One fix was built and taken out** (`cfaf1cc8`). Owners committed their shards' idle time, which an heir credited. It passed its tests, and caused [wrong-780](wrong-780.md).
The same clock ages idempotency keys, so a mistake doubles writes. An heir could credit the time for which it has itself seen the cluster's time keep step with its monotonic clock.
That leaves a restart of all writers, and the judge could no longer tell from outside when a deletion is forgotten.

**Tests.** `DeletionAgeTest.itAgesWhileTheShardIsIdleBeforeATakeover` is expected to fail. `itAgesAcrossTakeovers` holds the product to both ends of the 60 s while the shard has writes.
