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

**Fix.** If the members have restarted, one that leads before the store has made a change first commits an `ArchiveDoubt`. That refuses the join of every writer and indexer.
A service or an indexer compares the archive's end with the state, which needs no join, and lifts the doubt or stops the cluster. The bundled store does not use the metadata, so nothing waits in a circle.

| Option | Why not |
|---|---|
| The members read the bucket at their gates | They have no keys to it, and the metadata could not even take `declare-lost` while it is away |
| Doubt after every gate with no leader | A leader that restarts quickly passes that way too, and a rolling restart would need the bucket |
| Wait for the bucket however long it takes | Built first. It failed `BucketOutageTest`, since brokers are promised to take writes in an outage of the bucket, and one dead bundled store would have stopped a cluster after a power loss |
| Go on if the bucket refuses the node | A backup can hold keys that have been replaced since |

In 0.7.0 a node that had tried for 7 s lifted the doubt without an answer. [It now waits](#a-silent-archive).

**Cost.** A start without the bucket takes 7 s longer. One with no service and no indexer waits for them, or for their `declare-lost`. With a sound bucket it takes one listing, a few gets and two commits more; not measured.

**Tests.** `ColdStartTest`, and `LaterHistoryTest.noShardOpensWhenEveryRunningNodeIsAsOldAsTheMetadata`. That one had asked whether the shard was open, which it is in the old state whatever happens. It now asks for an unchanged chain and a writer with no shard.

## Backups that raised no doubt

A model found them by reading, and `ColdStartTest` has each. The tests of the elected member and of the stamp were not seen to fail before their fixes.
A tester (a model) later took out each of those two fixes, and the writer's. Each one's tests then failed, as a write or a shard was taken.

| The backup | Cause | Fix |
|---|---|---|
| Has every service declared lost | Nobody was named to compare | The doubt waits for the indexers |
| Is from before the archive's first object | The state knew of no archive, so none was asked | Any state with a service or an indexer is compared |
| Starts beside a member that kept running, cut off | One member at work vouched for all | The doubt is raised if most members have restarted (`Restarts`) |
| The same, and that member is elected | Only a gate could raise the doubt | A running member counts the gates that ask it |
| Starts beside a writer that kept running, cut off | It needs no join to get shards | No writer that is down returns during the doubt |
| Is a copy of files, and the bucket is away for over 7 s | It passed for a power loss | [A stamp](../copied-folders.md) shows the copy, and the doubt then has no limit |

The first plan for the cut-off member was that its work must be recent. But a paused member reads old heartbeats when it wakes, and a timer would carry safety.
Counting needs none: any majority that committed a command shares a member with a majority that kept running.

**Cost.** When two of three members restart together, writers and indexers join only after the comparison, as they did when all three had. A rolling restart still needs no bucket.

**On real processes** (the same tester, one run each). A moved cluster started by itself. A copied backup took no write while the bucket was away, and was stopped once it answered.
With no bucket, writes went on 13 s after an upgrade from 0.6.0, and 11 s after two members and the writer were killed, the start of the processes included. The cut-off member and writer ran only in the simulator.

## A silent archive

**How it showed.** Every disk went back to a volume's snapshot, and the bucket was away for the first 7 s. Writes were taken at positions that had been given.

**Cause.** We had argued that this equals a power loss in an outage of the bucket, where writes must go on. That was a choice, and those are two faults.

**Fix.** The doubt has no time limit. The stamp that told some copies from their originals is deleted, since every disk is now treated as one. Nodes of 0.7.0 wait too, because every doubt carries the mark of a copy.

**Cost.** If most members restart together, or a cluster is new, writers and indexers do not join while the bucket is away. A lone member's restart counts, though writers that run go on.
The way out is to stop and `declare-lost` the services that health names. A power loss with a sound bucket, and a rolling restart of three members without one, cost what they did.

**Met on the way.** On an idle store, members that restarted in turn could count as having restarted together, since no change lay between. The 7 s had hidden that. The leader now makes a version a second after a restart, unless others have (`membersThatRestartInTurnNeedNoBucket`). At first it did so also where no node reads a bucket, and so no doubt is raised; the metadata's `RandomFaultsTest` caught that needless version.

**Tests.** `ColdStartTest.aBackupOfEveryDiskTakesNoWriteHoweverLateTheBucketAnswers`, which was expected to fail, and `anOperatorCanGoOnWithoutTheBucket`. `BucketOutageTest` demanded writes after such a start, and now demands the wait.

## Left

Every disk and the bucket go back together, as with bundled stores, or nothing was archived after the backup. `ColdStartTest.aBackupOfEveryDiskAndOfTheBucketTakesNoWrite` is expected to fail.

Waiting cannot help. Every node answers, and each byte that any can read is what a power loss at the time of the backup would have left. So nothing that arrives later tells the two apart, and whatever stops this start stops every start after a power loss, until an operator speaks.
Whoever has restored the backup would give that word too.

## A backup from before any service had joined

It equals a new cluster, as do the folders that `init` wrote. The fix is to doubt such a state too. Both forms passed `aBackupFromBeforeAnyNodeHadJoinedTakesNoWrite`, which had failed.

| Doubt it | Outcome |
|---|---|
| Always | 41 of the metadata's 134 quick tests failed. Its rigs have no service |
| If the settings expect a service | Those 134 passed, and so did the first 63 of the simulator's tests of durability. No other test was run to its end |

The second form is built, and health names the expected services.

**Cost.** A new cluster takes no write until a service or an indexer runs, and has compared or has tried the bucket for 7 s. A service that has never joined cannot be declared lost.

**On real processes** (a tester, a model; one run each, with a stand-in for S3). New clusters with one member and no indexer, and with three members, took no write until a service or only an indexer started, and did 5 s later.
Started again on copies of `init`'s folders, both took none, and health named the archive. Health had advised a `declare-lost` that a new cluster cannot take, and now says what to start. `create` was not tried.
