# Following a move of the bucket without a restart

**Problem.** `move-bucket` ended with a restart of every node, during which health was yellow, so the runbook's loop could not do it ([hang-1003](bugs/hang-1003.md)).
Only indexers and object-log services use the bucket. The options were weighed by reading the code; only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where a node learns of the new bucket | In the metadata, with encrypted keys, as for the mirror | One command would do for all hosts. But `recover` and a change of keys need the files anyway, and the record would overrule an operator who goes back to the old bucket by hand |
| | **In its own files** | Chosen: one truth. The command still runs on each host |
| When it takes it | Whenever the files change | A typing error, or a copy made by hand, would reach a whole fleet at once |
| | **When the command asks, the metadata says that its bucket was left, or it has refused that** | Chosen. A node that slept through the move needs nobody to tell it |
| A service | Exchange the client | Its catalogs and recovered tails are of the old bucket, so a seal could record an end that the new one lacks |
| | **End its loops, and build the role again in the same process** | Chosen. It serves nothing once the bucket is closed, and to the cluster this is the restart that the move's tests already had |
| An indexer | The same | All replicas would stop searching together |
| | **Exchange the client, and prove the new one from the start** | Chosen. Its snapshots are all named by the metadata |
| Below format 5 | Move, and ask for restarts | Keeps the bug |
| | **Refuse** | Chosen. A node of format 4 would stay on the old bucket |

Three things that a restart had hidden:

- An indexer may be the one that stores the metadata's archive. Its next object was a patch on the last, which could have reached the old bucket too late to be copied. The first object after a move is now an image.
- A node that still trusts the old bucket can hear of a snapshot in the new one, and would have called it lost. An absent object now counts only if the label is still the one that the node has found.
- A repeat of the command, with files that name the new bucket already, counted as a cancellation, and closed the bucket for some seconds. It now fences nobody unless a move is unfinished.

A run on real processes showed that a node read the new keys before it took the new bucket, and sent them to the old one. Reading that code showed that a writer or broker would have stayed yellow after a move to a bucket
without keys, since adding or removing them needed a restart in every role. `KeyringTest` has both.

**Measured** between two MinIO servers, with 13 processes on four shared cores and about 600 writes a second over HTTP, once each. Afterwards the old server was killed and both indexers emptied.

| | The command took | Green after | Longest write | Writes found |
|---|---|---|---|---|
| Three moves in a row, of 1 to 4 MB | 6 to 8 s | 11, 16 and 26 s, since shards return from their fallback more slowly each time | 1.2 s | 62,840 of 62,840 |
| A service and an indexer paused throughout, and a writer killed | 10 s | 14 s | 1.3 s | 28,680 of 28,680 |

No request got an error. 34 seeds of `FollowedMoveTest` passed. No large bucket was moved, and none on S3.

**Not changed.** The bucket is closed for the whole copy, so the log on objects cannot be read for that long. Copying most of it before the fence would shorten that.
