# loss-203: the log left the brokers for an unfit bucket

**Found by** a model that tested 0.5.0 on a mock of S3.

**How it showed.** Health called the bucket unfit for its lifecycle rule, and a switch to it was refused. Aged segments moved there all the same, brokers deleted them, and the rule then took 100 acknowledged writes that a consumer had not read.

**Cause.** `CheckedBucket` only reported its fault. The two steps that give up a copy, `SpareMover.move` and `Drainer.adopt`, never asked. A rule was also seen only in answers to PUTs, so one that was added after a quiet shard's packs were put stayed hidden if it had a prefix.

**Fix.** `Backend.fitness` asks the services directly, and both steps call `Fitness.require` before the copy and again just before the commit. The service that made or read the copy must answer, with no fault. Any service's word of a lifecycle rule or of lost objects stops the step too. `LifecycleRules` also takes the header from GETs, so the proof's own read shows a rule.

**Tests.** `BrokerRetentionTest.nothingLeavesTheBrokersForABucketWithALifecycleRule` (by age and by drain, with the rule there before or added in mid-copy), `…ThatFailsItsTrial`, and `S3BucketTest.aLifecycleRuleThatOnlyAGetShows…`.

**Cost.** While the bucket is unfit for any reason, such as versioning, brokers keep the whole retention. Each move and each drained segment costs two small calls to every service.

**Options that were dropped.**

| Option | Why not |
|---|---|
| Judge by the conditions that health shows | They come by heartbeat, and a rule shows there only at the next trial, up to 20 s after the copy's own PUT named it |
| Let any service's fault stop all moves | One revoked key would fill the brokers, although the bucket is sound (hang-204) |
| Remember a rule from a GET for ten minutes | Health would stay yellow that long after the rule's removal. The object is read again every 5 s instead |

**Not covered.** Shards that are on objects, or fall back there, still write to an unfit bucket, as health says. A rule that moves objects to cold storage sends no header.
Writes to an unfit bucket are [loss-855](loss-855.md). Rules for cold storage are now read (`S3BucketTest.aRuleThatMovesOurObjectsToColdStorageIsKnownUntilItIsRemoved`), but for [hang-853](hang-853.md).

**A wrong guess.** The first version also noted the answer to the client's warm-up GET, which is for no object, and so kept a rule that a test's store had dropped.
