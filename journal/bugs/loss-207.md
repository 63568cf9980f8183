# loss-207: one damaged object ends restores to the oldest part of the retention

**Fixed** in 0.6.0. **Found by** a model, by reading. Shown in the simulator, and not tried on real processes.

**How it shows.** Cleanup has taken the log before a partition's oldest base. One bit of that base's manifest flips. 90 s later, which is more than the scrubber rests, a restore of an instant within the retention fails:
"shard 0 has no sound snapshot from before that time". The live index is whole.

**Cause.** `SnapshotScrubber` reads only a partition's newest snapshot. A damaged base gives way to the one before it, but `Bases` keeps none before the newest that has expired, and no log either.

**Fix.** `BaseKeeper` reads each new base back by its files' checksums, and gives each object a `Twin` with a checksum of its own. Until it has been read back, a base lets no earlier one expire, and no log. A slow scrub mends either copy from the other.
Health names the instants that are lost if both copies are.

**Not taken.** One more base and its log: bases share their old segments' packs, so that needs whole uploads, and twice the log between them. Dropping a damaged base: a bucket that lacks objects for a while would lose every base.
Making cleanup wait for the twins: a full bucket waits for cleanup.

**Cost.** Bases take twice their room, and each new object is read three times. The scrub reads up to 1 MB/s on each indexer. A bundled store with less than an eighth free gets no twins, and health says so.

**It leaves** the bases of 0.5.0 with one copy until the scrub has reached them.
Damage until then leaves no sound copy, which is beyond the faults that are survived.

**Test.** `DamagedBasesTest`.
