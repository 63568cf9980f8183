# hang-7: more waits for the metadata than is promised

**Open. No fix was tried.**

**Found by** the testers of the record of requests and of leads (models).

**How it shows.** Without metadata, a roll that was due stops consumers, and one new field fails every document write of its shard.

**Cause.** A link in flight holds back `ShardLog.mark`. `Applier.apply` applies a shard in order, and waits at the new field.

**Test,** expected to fail: `MetadataOutageTest.consumersGoOnPastARollThatWasDue`.
