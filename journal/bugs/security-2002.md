# security-2002: deleted documents stayed in the bucket, beside an idle shard's checkpoint

**Found by** a tester, a model.

**How it showed.** On objects, seven shards fell idle while the eighth was written. Its document was deleted, and stayed in shared objects for good, with green health.

**Cause.** A shared object stays until each run in it is dead or packed. A segment without writes never rolled, so its checkpoint never was. By reading, a probe or a lead-in under a spare id does the same from a shard that is idle on brokers.
A second holder turned up too: a drain's copies were packed together, so the oldest stayed until the youngest died, up to a retention later.

**Fix.** Such an idle shard rolls after `Erasure.period`. Each copy of a drain gets its own packs. A service turns health yellow while a segment has kept shared objects past `Erasure.deadline`.

**Rejected.** Packing open segments: sealers find a tail in the shared objects, and cleanup could no longer do without a fence. An object for each checkpoint: a PUT for each shard at every roll and switch.

**Cost.** An idle shard on objects makes four or five empty segments in a retention, each with a commit and a small pack. A drain to objects stores a pack for each segment at least.
The service counts the deadline in memory, so a restart delays its warning, though not the erasure.

**Tests.** In `DeletedWordTest`, `itLeavesTheObjectsThatItSharesWithIdleShards` and `aDrainPacksNoOldSegmentWithAYoungerOne`. `OverdueObjectsTest` has the warning.
