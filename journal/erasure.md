# A bound on deleted data

Files were rewritten only to free room, so a few dead bytes stayed for good ([wrong-1005](bugs/wrong-1005.md)). Only the last option was built.

| Option | Result |
|---|---|
| Merge a segment a fixed time after its first deletion | That time is in memory, or in every checkpoint. It does not see dictionaries |
| Rewrite everything on a schedule | An idle cluster never rests, and an indexer that is down at its turn misses it |
| A key for each document, which a deletion destroys | Terms and columns cannot be encrypted by document |
| **Each segment carries its age** | Chosen. Every copy agrees, a restart forgets nothing, and a clean segment is left alone |

**The period** is a quarter of the retention, a minute, or 30 minutes for each GB of the partition, whichever is longest. The last keeps rewriting near 0.56 MB/s a partition, whatever the retention. No write or search does more than before.
A leader erases, and its followers take the result as they take any merge's.
A snapshot's small files share packs, which outlive some of them. So once a period an upload sends them all again, also after the last write.

**The bound,** for a retention R and a period P, without the minutes in which time is counted and snapshots wait:

| Path | Steps | Sum, if P is R/4 |
|---|---|---|
| Index | The merge, 1.25 P. The snapshot, P. The next base, R/8. Its retention, R | 1.69 R |
| Log | The roll, R/2. The next base, R/8. The retention, 1.03 R. A broker's file, R/4 | 1.91 R |

**On real processes,** once each: words were planted in texts, keywords and an index, and sought in every file of an idle cluster. Each was first found there, so no compression hid it.

| Build and retention | After the deletions |
|---|---|
| Before, 10 s, on brokers | All were still on the indexers and in the bucket when the run ended, after 342 s |
| After, 10 s, on brokers | Gone by 93 s |
| After, 2 minutes with bases, on objects | Gone from the indexers by 45 s, and from the bucket by 249 s |

A deleted id stayed in its note, and the nodes' logs quoted a rejected value.

**Cost,** by count. If every segment changes all the time, bases hold about five whole copies of an index, each with its twin. A segment that was built with the partition's shared dictionary is written once more even if nothing is deleted.
After the upgrade that holds for all of them, one at a time. Not measured under load.
