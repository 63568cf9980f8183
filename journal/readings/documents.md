# Reading: applying writes and rebuilding replicas

**Read.** `Shortages`, `Growth`, `Effects`, `Proposal`, `PathEditor`, `RejectionLog`, `DocumentWalker`, `DynamicNumber`, `Lineage`, `Recovery`, `DocumentCounts`,
`SnapshotObjects`, `SnapshotScrubber`, `PackReader`, `LiveFields` and `DropFinisher.sweep`, with their callers and 0.2.0's rules. No way was found for two replicas of this release to hold different documents.

| Found | Mend | Test that failed without it |
|---|---|---|
| Many fields stopped an indexer | [A budget](../field-memory.md) | `FieldMemoryTest` |
| After an upgrade, a replica deleted sound files to replay a log of which it had read one record, and waited for good at any damage | A stalled replay gives way to the snapshot | `UpgradeTest` |
| Cleanup could trim a log that was the only sound copy | An indexer takes back what it has passed. It reacts within a second, so a trim just then still wins | `RecoveryTest` |
| A later upsert of a page fixed a type before an earlier `set`, which was then rejected | Looking ahead ends, for that index, at a write that may add a field | `EffectsTest` |
| A conflict on one replica was a misfit on another | A whole document is mapped first, as in OpenSearch and 0.2.0. So one that conflicts does add its fields | `EffectsTest` |
| One path could have thousands of spellings, each searched for each name of a patch | At most 64 objects | `EffectsTest` |
| `a._id.b` was refused as a metadata field | Only a path's first name is reserved | Added, but not seen to fail |
| A shortage declared behind another was lost, or hid it. Only a replay of 0.2.0's log in a full cluster does that | They are kept in order | `EffectsTest` |

**Changed tests.** `SharedSearchTest` was wrong. Lucene merges at nine segments, and a round made one or two, by whether a timed refresh fell inside it. Five rounds
passed only by their random draws. It has its 7,500 writes again, in twelve rounds with no timed refresh. `MappingTest`, `Model`, `DamageTest` and `AlertsTest` are as strict as before.
The comparison with OpenSearch takes `float` for `double` in searches' mappings; `document-requests.txt` still compares a declared `float` exactly, and `MappingTest` a dynamic one.

**Left.** Writes that 0.2.0 skipped stay lost once the log is cleaned up. All replicas replay a short log at the same time, and answer nothing meanwhile. Such a replay applies
skipped writes, so a later conditional write can end otherwise than its sender was told. With a long log, every replica but one downloads its partition once.
Mixed fractions and long codes sort as doubles, codes beyond a `long` are rejected unless they come first, a deleted index's rejections go with it, and a full disk is known by its words.
