# Deleting an index that writes name only by name

**Problem.** A write in the log names its index and nothing more: the Java client never reads the metadata. Replicas read
that write at different times, one of them perhaps days later from a snapshot, and must agree on whether it belongs to
the index that was deleted or to the one that took its name. The options were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Stamp each write with the index's id | Clients would need the metadata, and a resend must be the same bytes |
| Record each shard's tail, or a time, in the metadata | A replica with stale metadata applies writes past the cut to the old index, and cannot take that back |
| Never reuse a name | Delete and create again is how most catalog code reloads |
| **A drop record in every shard** | Chosen. The log alone decides. It costs a position per shard, and needs every shard writable |

**What followed from it.**

- Old mappings need not be kept for long. Replicas may disagree about writes to a deleted generation, because each then purges it.
  Removing them at once [was a bug](bugs/independent.md), so they stay for the 5 minutes of an idempotency key.
- The limit of 1,000 indexes was safe only while none could be deleted. With deletion, one replica could refuse a write
  for want of room and a slower one accept it. So applying is bounded by names ever used, which never fall, and the 1,000 holds only for `PUT /INDEX`.
- A producer's write to an alias has the same problem: it fails now, but would create an index once the alias is gone.
  So an alias takes up a generation too, and removing it logs drops.

`DeletingTest` replays each of these on a replica that slept through them.
