# Keeping rejections

**Problem.** A write that indexers refused after its ack left no trace after two minutes or a restart, and `add` on an absent id left none at all.

| Option | Verdict |
|---|---|
| In the metadata | No. A bad feed would flood the one store that everything needs |
| Back in the log | No. Every replica would write each, and a bad feed would double |
| A note for each | No. A bad feed would cost as much as a good one |
| **A note for each 8,192 positions, with ranges** | Chosen (b0c0dd5). Notes are committed and snapshotted with the positions. 40,960 bad writes take under 8 KB, and the log still has their ids |

Deleting an index forgets its rejections, because a replica that replays the log after the mapping is gone cannot find them again.
The warm-up turned out to send thousands of changes to absent products, which filled each node's log with warnings. It now keeps track of what exists.

## Replicas that 0.2.0 split

Jackson's table of names gave up by a random seed, and the indexer blamed the document. Parsers are now configured in one place (450e264), but old files stay different.

| Option | Verdict |
|---|---|
| Every replica downloads the old snapshot | No. Starting would need the bucket, and the snapshot may be the copy that lost writes |
| Always replay the log | No. It may be cleaned up, or take hours |
| Compare digests at the last old record | Not built. It needs every replica up, and says only that they differ |
| **Replay a short, whole log; otherwise follow the first new snapshot** | Chosen (b0c0dd5). The second makes replicas equal, but cannot bring back what the chosen one skipped |

Tried on a cluster that 0.2.0 had really split, with its log cleaned up: replicas of 46 and 44 documents both ended with 45. So a replica that has more documents at the
snapshot's positions now replaces it. That works only while nothing is written, and chooses by partition, not by document. In a second such run (2bb7f6f), 47 and 49 both became 49, of 51 acknowledged.

## Tests

With the fixes taken out, all at once, these failed: `CodecsTest` (surrogates), `EffectsTest` (paths, types, exponent, wide document, bytes, room for fields), `CapacityTest`
(fields in Lucene, full shard), `NumbersTest`, `RejectionsTest` (absent id) and `UpgradeTest`. The test of similar names did not, and was made stronger until it did.
`GatewayFuzzTest` passed 80 seeds, and found nothing new.
