# loss-25: two old metadata disks were taken for the present

**Open in part:** see "Left". **Found by** reading (a model), as a suspicion. It was reproduced in the simulator. A tester (a model) later showed a wider form on real processes.

**How it showed.** One of three members had been down. After a power loss the other two came back with old disks, before any other node, and the store went on without its latest commands.

**Cause.** Three or five members heeded a [witness](loss-6.md) that happened to speak in time, but waited for none.

**Fix.** Members that pass their gates without a leader first hear one node. A store is of no use until some node runs, so that wait costs nothing.
A node with an old or empty disk could still outrun the others by a heartbeat, so all that were up now get 1 s to speak.

**Not taken.** Half of the nodes, as for a lone member, would keep a cluster down that could take writes. Stopping at a late witness comes after an election on the old log, which then outranks the right disk.

**Test.** `OldMetadataTest.twoOldDisksAndALaggardWaitForAWitness` and `aWitnessThatKnowsNothingDoesNotOutrunThoseThatRun`. `OldLogTest` starts members with no nodes, and now has a stand-in testify.

**Cost.** Up to one more poll when no member leads at a restart, or 1 s if a node has died with them; not measured.

## Wider than we had said

**How it showed.** The old members and an old coordinator started first. The brokers came 15 s later with sound disks, and were ignored: 100 writes were gone, and 93 positions were given again.

**Cause.** Only a lone member heeded a late witness, and a node that knew better worked under the old state all the same.

**Fix.** [Eras](../eras.md). A node takes no state that lacks what it has seen, and the leader then commits a dispute, which stops the cluster. A disputed disk counts as empty, which answers the objection under "Not taken".

**Tests.** `LaterHistoryTest` and `OtherHistoryTest`. The tester's case is `aNodeThatStartsLateStopsOldMembersHoweverFarTheyHaveGone`.

## The archive as a witness

If every node that ran was as old as the members, nothing objected before a shard opened. The archive knew better, but was asked beside the takeovers, and not before them.

**Fix.** A member notes at its gate whether any other was at work. If none was, and it leads before the store has made a change, it first commits an `ArchiveDoubt`. That refuses the join of every writer and indexer.
A service or an indexer compares the archive's end with the state, which needs no join, and lifts the doubt or stops the cluster. The bundled store does not use the metadata, so nothing waits in a circle.

| Option | Why not |
|---|---|
| The members read the bucket at their gates | They have no keys to it, and the metadata could not even take `declare-lost` while it is away |
| Doubt after every gate with no leader | A leader that restarts quickly passes that way too, and a rolling restart would need the bucket |
| Wait for the bucket however long it takes | Built first. It failed `BucketOutageTest`, since brokers are promised to take writes in an outage of the bucket, and one dead bundled store would have stopped a cluster after a power loss |
| Go on if the bucket refuses the node | A backup can hold keys that have been replaced since |

A node that has tried for 7 s lifts the doubt without an answer. The comparison is then made later, as before.

**Cost.** A start without the bucket takes 7 s longer. One with no service and no indexer waits for them, or for their `declare-lost`. With a sound bucket it takes one listing, a few gets and two commits more; not measured.

**Tests.** `ColdStartTest`, and `LaterHistoryTest.noShardOpensWhenEveryRunningNodeIsAsOldAsTheMetadata`. That one had asked whether the shard was open, which it is in the old state whatever happens. It now asks for an unchanged chain and a writer with no shard.

## Left

Every disk and the bucket go back together, as with a backup of a cluster and its bundled stores. Each byte that any node can read is then what a power loss at the time of the backup would have left, and after that the cluster must go on by itself. So no fix is possible.
`ColdStartTest.aBackupOfEveryDiskAndOfTheBucketTakesNoWrite` is expected to fail. It is the same if nothing was archived after the backup, as in an outage of the bucket.

So it is if the bucket is away for the start's first 7 s. No node can tell that from a power loss in an outage of the bucket, and there writes must go on. `aBackupOfEveryDiskTakesNoWriteHoweverLateTheBucketAnswers` is expected to fail.

Three narrower cases raised no doubt. `ColdStartTest` shows each, with a bucket that is 5 s late.

| The backup | State | Test |
|---|---|---|
| Has every service declared lost | Fixed: the doubt then waits for the indexers. So such a start needs one of them, or their `declare-lost` | `aBackupWhoseServicesAreDeclaredLostTakesNoWrite`, which failed first |
| Is from before the archive's first object | Open, and no fix was built. It looks like a new cluster, so every first start would wait for the bucket | `aBackupFromBeforeTheArchiveTakesNoWrite` |
| Starts beside a member that kept running, cut off since before it | Open, and no fix was built. It looks like a rolling restart, which must not need the bucket | `aBackupBesideAMemberThatWasCutOffBeforeItTakesNoWrite` |
