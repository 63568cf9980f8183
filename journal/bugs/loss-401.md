# loss-401: after a split, cleanup took log that a restore needed

**Found by** a tester, a model, on real processes, with no fault.

**How it showed.** Partitions were split under a feed. Later a restore of an instant within the retention was refused for want of a base, and the feed of changes gave 410, with green health.

**Cause,** from reading. A new partition uploads its first snapshot while it still replays, so its first base can be behind its parent's last. When the parent's expired, the log was trimmed to it. When the younger one expired, it replaced the parent's, although its own log was gone.

**Fix.** Of a shard's expired bases, the one that is furthest stays, whatever its age.

**Test.** `BasesTest`.

**Cost.** One base more is kept, until the next expires.
