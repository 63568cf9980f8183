# Reading: a partition's store

Read line by line: `DocumentTable`, `IndexStore`, `Checkpoints`, `SharedFiles`, `SegmentPlanner`, `MergeRules`, `KeyHints`, the sources, `Cut`, `Edit`, `Applier`, and
`Indexing`, `Peers`, `Intake`, `Transfer` and `Borrowing`. No order of deletes, drops, notes, merges and foreign segments was found in which `offer` loses a write,
brings one back or shows one in part.

## Found

Each test failed before its mend.

| Fault | Mend | Test |
|---|---|---|
| `{"t":null,"o.\u007f":null}` on `{"t":"oak lamp"}` gave `{"t":null,"o":{"oak lamp":null}}`, and with more in the name a source that was no JSON. A name added by its path is written without its escapes, so it passed for the placeholder that the same `set` removed | Such a patch runs on the whole source | `SkeletonTest`, which also compares 40,000 random writes on skeletons and on whole sources |
| Any `Failure` inside the store was taken for a damaged page, which was read again. A write that had changed its row by then applied twice. The test has to plant a misfit value: no way to it from outside was found | Only decoding is tried again. All else ends the replica | `StoreTest` |
| A follower counted its fields only when it inverted, every 30 s. In between it took whatever its leader had room for | A node whose segments pass its budget stops following, and compacts | `FieldMemoryTest` |
| Health gave each problem of a node that has a bucket twice | | `CheckedBucketTest` |

## Many fields

One indexer of 2 GB at 4c913c8d, on a busy machine, with documents of 150 strings and 150 numbers. One document for each of 1,000 indexes was searchable after 77 s. With two more for each,
800 of those 2,000 showed in 206 s, when the run was stopped. The indexer lived, and health named the memory. The manual asks for about 2.7 GB for so many fields.

## Changed tests

| Test | Judgement |
|---|---|
| `WideMergesTest`, deleted | Its three cases are back in `MergeRulesTest`, with one for a merge's limit in bytes |
| `FollowingTest`, cut to 2,000 documents | The scores differed because statistics are estimates beyond 2,048 documents, as the manual says. The 3,000 are back beside them: all is equal but the scores, each of which is within 0.1% |
| `DamageTest`, `RecoveryTest`, `SnapshotsTest` | As strict for the files that small segments have. No test damages the separate Lucene files of a segment over 16 MiB, which go through the same checked folder |
| The indexer's `UpgradeTest` | It now imitates the old files. `StoredFormatTest` and `MigrationTest` open real ones |
| `StoreTest`, `FieldMemoryTest`, `CapacityTest`, `StoredFormatTest`, `JsonSpansTest`, `InverterTest` | Ported with no loss found. `JsonSpansTest` no longer compares a member's kind, which is no longer recorded |

## Left

- Changing columns have no budget. The manual now says so.
- A follower's and a new leader's limits on merging have no test of their own: they need segments of tens of megabytes.
- A follower never merges away its dead documents while any large transfer runs, and a merge keeps the files of all the segments of its view, not only its inputs'.
- A text field can hold `1e999` from a release before 0.3.0. A dotted `set` of a live field is then accepted, which the whole source would refuse. Every copy does the same.

## A second reading, at f89652a9

Read line by line: `Peers`, `Indexing`, `LeaderProgress`, `Intake`, `KeyHints`, `DocumentTable` with `Pending.unseen`, `BuildDeadline`, `FreshSeeds`, `Snapshots`,
`SnapshotScrubber`, and the bounds on disk use: `MergeRules`, `SegmentPlanner`, `CheckpointPace` and `Upload`. No lost, doubled or stale document, deleted last copy,
or text that stays unsearchable was found.

- `unseen` is set only when no segment shows the key. Only `offer` can then show it, and that removes the pending document or clears the mark. A checkpoint restores it as false.
- A hint counts only if its document is live and has the whole key, so a segment's number can be used again.
- `Upload` unpins each file once: a file leaves its queue as it is unpinned, and the rest are unpinned only after the last task has ended.

| Taken out | Cases of `StoreModelTest` that fail, of 12 |
|---|---|
| Clearing `unseen` when an older text is shown | 12 |
| Setting it only for a key that did not exist | 12 |
| The check that a hint's document is within its segment | 8 |

`FollowingTest`'s load of 3,000 documents compared the hits and their order, but only the best score. Each hit's score is now within 0.1% on every copy.

Left, from reading alone. Each costs time, and none changes an answer:

- If the first two copies apply the log but cannot invert, a third waits for them while writes keep coming, until their buffers are full and 30 s more have passed. Meanwhile it inverts only about a mebibyte every 30 s.
- A slow copy can follow a fit one that follows it, if it missed a moment in which that one was slow. Both invert their late text, until the first is fit again.
- `passOnce` does not try again if the manifest cannot be read just then. The first replica's regular pass remains.
- A new coordinator forgets `BuildDeadline`'s doubled patience, so a build that needs it has to be given up once more.
