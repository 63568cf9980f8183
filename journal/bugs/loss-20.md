# loss-20: a position is given again after two bad disks and a power loss

**Fixed, unless every witness has an old disk too. [That rest](#left) has no fix.** A tester's lead (a model's), first shown in the simulator.

**How it showed.** Only two brokers had a shard's last acknowledged block. They lost power within a second, before their receipts were synced. One copy rotted, and the other's disk was lost.
The write had no sound copy, so the shard should have waited. It opened short instead.

**Cause.** A bad last frame that no receipt lists is just what a torn write leaves, and a torn write beside one lost disk must not hold a shard.

**Fix.** A broker syncs a receipt of 32 bytes for each block, after the block and before its answer (`ReceiptLog`). An acknowledged block therefore has two receipts, and a torn one none.
The files of earlier releases are unchanged, and two new ones lie beside them. When two of a segment's brokers have restarted or are down, a takeover also asks the indexers, writers and consumers' positions, and waits if one has seen more.

| Cheaper way | Why not |
|---|---|
| Checks for each sector, or a second header, in the frame's own sync | They tell a flipped bit from a tear. But a sector that reverts after the sync leaves the very bytes of a sector that never arrived, and a missing file leaves nothing |
| Wait after any bad last frame beside a lost disk | A power loss and one lost disk would then hold a shard for good |
| A mark in the next frame, with the answer held until then | The same delay, a new format, and it misses a missing file |
| Sync the whole list of receipts for each commit | Its size grows with the open segments, not with the commit |

**Found on the way.** A log of one receipt passed the checksum of a list, so a swap of their names stopped the broker. Seed 122 of `BrokerChaosTest` showed it; the log's checksum is now inverted.

A new tester found that a broker whose folder was emptied under it made the logs again, and then passed for one with a used disk, so a position was given again. Only the lists now count as that sign
(`aFolderThatIsEmptiedUnderItsBrokerIsNotTakenForASoundOne`).

Testers also found that damage at the start of a log made it pass for a data file, and so cost all its receipts. A log is now known by any sound receipt in its first sector, or the next, or at its end
(`damageAtTheStartOfALogOfReceiptsCostsNoLaterOne`). Damage to a block's own receipt, beside the block's and a lost disk, still goes unnoticed for up to a second.

**Tests.** `BrokerDamageTest.aTakeoverWaitsForADamagedBlockThatWasConfirmedJustBeforeAPowerLoss` tries five kinds of damage, and `aWriteThatAPowerLossInterruptsBesideOneLostDiskHoldsNoTakeover` guards the other side.
`LostBrokerTailTest.noPositionIsGivenAgainWhenNobodyHasSeenIt` is the first case, and `anIndexerIsAWitness` has an old disk.

**Cost.** An append to brokers waits for two syncs in a row, and a broker makes up to twice as many. One run of `peak-brokers.json` afterwards held its 400,000 writes a second with a p99 of 11.9 ms, against a limit of 12. The first case of hang-10 no longer needs the block to be a second old. A takeover that asks witnesses waits up to 100 ms for a silent one.

## Old disks

**How it showed.** A tester (a model) restarted real processes with one old and one empty broker disk. Writes that had been acknowledged 30 s earlier were lost, and their positions were given again.

**Cause.** Only the brokers knew how long an open segment was, and one stays open for up to an hour. We had argued that only a commit for each write could tell, and so made none. That holds for the newest write alone.

**Fix.** Twice a second a writer tells the metadata members how far it has released each segment on brokers (`BrokerTails`), by the way that object-log services use ([loss-8](loss-8.md)). A takeover that finds less waits.
It always heeds the recorded tails, because a broker can answer a seal before the state shows that it has restarted.

**Not taken.** Telling the members before each answer, as services do, would put the metadata's round trip into a wait of a few milliseconds.

**Tests.** `LostBrokerTailTest.theMetadataIsAWitnessOfWritesThatAreASecondOld` and `theMetadataIsAWitnessBeforeItShowsThatTheBrokersHaveRestarted`.

**Cost.** Up to four commits a second while shards take writes on brokers, of 20 bytes for each open segment, as on objects. The effect on speed was not measured.

## The last second

**How it showed.** On real processes: kill the metadata, write, kill everything, and start the brokers on older copies. The next write got the same position.

**Cause.** Nothing but the copies was synced before the acknowledgement.

**Fix.** [Witnesses](../witnesses.md) sync the position first. That entry has the options and the cost. The same run now waits, also with the writer's disk emptied, and goes on after a gap once the loss is accepted.

**Tests.** `LostBrokerTailTest.noPositionOfTheLastSecondIsGivenAgainAfterAnOldAndAnEmptyDisk`, which was expected to fail, and `WitnessTest`.

## A witness that returns

**How it showed.** By reading (a model): a witness that the takeover had not heard came back with a note of the lost write, and health stayed green.

**Cause.** Only takeovers read notes, and they ignore those of epochs that have ended. The next owner's first note then overwrote the evidence.

**Fix.** [Each witness compares its own notes with the chains](../witnesses.md#a-witness-that-comes-late). Health, `history` and `recover` name the positions. The write stays lost.

**Test.** `LateWitnessTest`, on both backends. With the report taken out, its five cases that expect one failed.

**On real processes** (a tester, a model; one run each). A writer that returned named the one lost position on brokers, and `accept-loss` made health green.
No alarm came in 12,056 writes under pauses, kills of some and of all nodes, two switches and `recover`, nor after an upgrade from 0.6.0. Cut links were not tried.

## Silent and emptied witnesses

**How it showed.** The writer was a write's only witness, and stayed down. Or every witness had lost its disk. The takeover went on, and gave the position again.

**Cause.** We had argued that such a shard must move with no operator. That was a choice. A writer could release with any one witness, so a takeover could not know whom it had to hear.

**Fix.** [Both follow one rule of quorums](../witnesses.md#quorums). A writer waits for a quorum. A takeover whose tail comes from disks or a bucket waits while the silent and the emptied witnesses include one, and `recover` refuses beside a quorum of empty disks.
Health names the nodes. `declare-lost`, or `recover --lost`, gives them up with no gap, and `recover --accept-loss` leaves one. Emptied disks count in takeovers from level 6 on.

**Cost.** None for one node, one zone, the bucket, or the metadata. Beyond those:

| Situation | What waits |
|---|---|
| Most members are away, and so are the stand-ins of all zones but one | Writes. A writer and two brokers are no longer enough |
| A writer's disk and most members are stalled or full, in more than one zone | Its writes |
| A writer and nodes in two zones are dead or emptied, beside a dead service or two restarted brokers | Takeovers, until they are back or declared lost |
| A power loss, after which a writer and the stand-ins of two zones start late | Takeovers, until the writers or one of those zones have started |
| The members' disks and a writer's are lost | `recover`, for a `--lost` that names the writer |

**Tests.** `quorums.pml`. In `WitnessTest`: `aWriteWaitsForAQuorumOfWitnesses`, `aShardWaitsWhileEveryWitnessOfItsLastWriteStaysDownOrIsEmptied`, `aShardWaitsForEmptiedWitnessesThroughTheirRestartsUntilOneIsDeclaredLost` and `disksThatWereReplacedLongAgoHoldNoShard`.
`OldBrokerDisksTest.aFallbackKeepsItsPositionsWhenEveryWitnessIsGone` was expected to fail, and now demands the refusal and then the gap.

## Left

Every copy is gone without a trace, and every witness of the write answers from an old disk. `WitnessTest.aShardWaitsWhenEveryWitnessHasAnOldDisk` is expected to fail.
Waiting cannot help: all nodes answer, and each holds just what it would had the write never been sent. Only an operator's word after every power loss would stop it. The same goes for notes that damage has taken from both files of each witness.

Three more histories equal ones that a single fault leaves, after which the cluster has to go on by itself. Each can be closed only at that fault's expense.

| The write's only witnesses | Equals | To close it |
|---|---|---|
| Lay in the zone of the writer and its service, since no other answered for 40 ms. That zone is silent at the takeover | The loss of that zone, with nothing written | Built: such a writer released nothing. A cut around the leader's zone then held writes for 2.07 s in the median of 40 simulated runs, against 1.63 |
| Lay in one of two zones, or were a small cluster's last nodes beside one fault. They are silent at the takeover | The same | The writer would stop for the loss of the other zone |
| Were services and coordinators, since no two lasting disks answered. They and the writer come back on new disks | A restart of all, where those roles need no lasting disk | Built: only lasting disks stood in. An outage of the metadata beside one of two indexers then stopped all writes (`StandInsTest`). And a cluster with no indexers has no others |

`recover` cannot judge a disk that it does not see. If nodes do not run while it does, and then start empty, the rebuild takes it that the operator has given them up.
