# Reading the layout, recovery and snapshots

Read at 5ddfd840: the layout and its commands, `CleanupHolds`, `ReplicaPlacement`, `ReplicaMover`, `PartitionSizer`, `HostedPartitions`, `HostedPartition`, `Seeding`, `RetiredSnapshots`,
`OldLayout`, `OldState`, `Recovery`, `PeerRecovery`, `Lag`, `Snapshots` and `Upload`, with `IndexStore.regroup`, `Scatter` and `Gets`.

No way was found to trim the log or delete a snapshot early, to search a shard twice or not at all, or to answer a get from too far back. The limit on a shard's documents
is the same in every layout, and does not apply to records that 0.2.0 logged.

## Found and mended

Each test was seen to fail without its mend.

| Fault | Mend | Test |
|---|---|---|
| An indexer that met an empty metadata store deleted all its folders after 30 s | Only ids that were given out are deleted | `JoiningTest` |
| A joined partition took the least of its parents' lineages. If another parent's changed during the join, copies that differed passed for equal | A hash of all of them | `RegroupTest` |
| An upgraded cluster began its join on one replica's word, and would drop documents that only a slower replica had | It waits for every replica | `ReplicaMoverTest` |
| A build that stalled held back cleanup for good | It is given up after 20 minutes, and tried again with twice the time. The times were chosen, not measured | `ReplicaMoverTest` |
| With a number set for either partitions or replicas, a partition could pass 2^31 documents | A split for each 500 million, whatever is set | `ReplicaMoverTest` |
| Health was green between an indexer's joining and its being given a copy | Health asks the placement whether an idle indexer will be used | `LayoutViewsTest` |
| At a long retention, every copy of a new partition replayed up to five minutes of log beside the copies that served | The parents upload at once, and the new copies wait for that | `JoiningTest` |
| An emptied replica now starts from a peer, so a damaged snapshot stayed until the next scrub. A fault case found this; reading had not | That replica scrubs the snapshot once | `RecoveryTest` |

For the last, the first try had any restart end the scrubber's rest. `SnapshotsTest` showed that a restart with a sound disk then read the bucket.

The replay may be why the split in [layout.md](../layout.md) failed 27% of its queries. That is a guess: the run was not repeated, as the machine was saturated again.

## Tests that the authors had changed

`OldLogTest`, `DeparturesTest`, `Rig`, `FleetChanges` and the command line's `UpgradeTest` are as strict as before. `RecoveryTest` and `SnapshotsTest` had moved their indexers into separate zones.
In one zone, 3 of their 48 cases fail, each because the bucket is not read. That hid the last fault above, which now has a case in one zone.

The simulator broke no promise in at least 400 seeds with indexers before the mends (20001, 20006, …), and in 260 with all but the last (1, 6, …).

## Left

- Memory is not checked before a split, and the room on a disk is not checked before a replica joins.
- The split for 500 million documents is an order, not a refusal of writes. It needs room on the disks like any other.
- A new coordinator forgets how long a build has taken.
- A new partition's columns are cold when it is first searched.
- An old cluster's `replicas=2` becomes `auto`, since nothing stored tells a choice from the default.
