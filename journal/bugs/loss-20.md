# loss-20: a position is given again after two bad disks and a power loss

**Fixed while one witness can be heard. [The rest](#left) has no fix.** A tester's lead (a model's), first shown in the simulator.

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

## Left

Every copy is gone without a trace, and no witness answers. [Stamps](../copied-folders.md) on brokers would cost more than they give. Two tests are expected to fail.

| Every witness | Test | Why no fix exists |
|---|---|---|
| Has lost its disk | `OldBrokerDisksTest.aFallbackKeepsItsPositionsWhenEveryWitnessIsGoneAndNoLossWasAccepted` | Every node that ran during the write has an empty or old disk, and the bucket was out. All that is left equals a run in which those brokers were down and the write was never sent. `recover` must open that one with no gap |
| Stays down or cut off during the takeover. The loss is reported once one returns | `WitnessTest.aShardWaitsWhileTheOnlyWitnessStaysDown` | The nodes that answer equal a run in which the write was never sent and the writer's machine is gone for good. That shard must move with no operator. More witnesses cannot be demanded, since writes go on with only a writer and two brokers |

With the metadata running, the witnesses are the writer and most members, or two other nodes if one of those is slow. With `--accept-loss` after lost metadata no position is given again.
