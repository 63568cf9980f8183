# The last check of the testers' cases

**The question.** Earlier testers, all models, left scripts that each show one bug on real processes. Do they pass after the large changes of 0.5.0?

They ran at 39985612, on one machine of 32 cores that was shared with other tests, at a load of up to 220. A model traced each case that did not pass.

**The answer.** No case showed a lost write or a wrong answer. One found a new crash, which is fixed.

| Suite | Passed | Failed | Did not reach its check |
|---|---|---|---|
| Bugs that 0.4.0 had fixed | 156 | 2 | 6 |
| Bugs that were open in 0.4.0 | 23 | 1 | 6 |
| Faults | 36 | | |
| Bad disks | 16 | | |
| Acceptance: switches under faults | 4 | | |

At 88beb1c2, the 17 cases of 0.4.0's open losses and wrong answers that had passed did so twice more. `demo` with a shop's catalog passed every check there, on 305,651 writes.

## Those that failed

| Case | Cause | What became of it |
|---|---|---|
| crash-7, `split_stops_the_store` | A regression, [crash-90](bugs/crash-90.md): downloads ran an indexer out of heap, in three runs of three | Fixed. It then passed three of three. Two runs before those did not reach their check: a new build's `up` took over 90 s |
| hang-7, `new_field_stops_other_indexes` | The open rest of [hang-7](bugs/hang-7.md) | Fixed later, by [overtaking](overtaking.md) |
| hang-9, `readers_stall_the_writer` | A write waited 0.90 s, against a limit of 0.5, at a load of about 150. The shard stayed. Most likely the busy machine: see below | No change |

That run of hang-9 recorded no scheduling. So three more ran beside three of 0.4.0, at a load of 67 to 93, with the kernel's counts for each thread.
The slowest write was always the first, which queues on a gateway's thread behind the thousand reads. That thread has less to do than in 0.4.0, and even at half the load it waited for a core about as long as it ran.

| | The slowest write | The thread ran | It waited for a core |
|---|---|---|---|
| 0.5.0 | 0.23, 0.08, 0.30 s | 119, 47, 160 ms | 112, 28, 140 ms |
| 0.4.0 | 0.37, 0.36, 0.45 s | 154, 265, 228 ms | 210, 67, 214 ms |

## Those that did not reach their checks

loss-3's `trim_of_the_last_copy` waits for a warning that a snapshot "is damaged", and that had been reworded. The log now has the same words as health, and the case passed unchanged.

The other eleven cannot pass as written. Each passed in a copy with another set-up and the same check, in one run unless its row says more.

| Case | Cause | The copy | The repository's test |
|---|---|---|---|
| loss-30, `longer_lost_segment_on_brokers` | It goes on from old metadata by the withdrawn step. The cluster now waits, and names `recover` | Calls `recover`. Three runs | `RecoverTest.writesOnBrokersFromTheLostTimeKeepTheirPositionsBeforeNewOnes` |
| loss-30, `mapping_in_the_lost_time` | The same | The same | `RecoverIndexesTest.aReplayKnowsAFieldThatWasDeclaredInTheLostTime` |
| loss-30, `deletion_in_the_lost_time` | The same | The same | `RecoverIndexesTest.anIndexThatWasDeletedAndLoadedInTheLostTimeTakesMoreWrites` |
| loss-30, `indexer_skips_new_writes` | The same | The same | `RecoverIndexesTest.anIndexerThatSavedWritesOfTheLostTimeSkipsNoNewOnes` |
| wrong-4, `write_in_the_wrong_shard` | It speaks the binary protocol of 0.3.0, which is refused by name | Speaks today's. Its control, with the right shard, is logged | `UnsoundEntriesTest.aWriteInTheWrongShardIsRefusedAndTheRestOfItsMessageIsLogged` |
| wrong-4, `wrong_shard_during_a_load` | The same | The same | The same |
| wrong-4, `entry_of_two_million_writes` | The same | Speaks today's | `EntryTest.anEntryThatNoClientWouldMakeIsRefusedByName` |
| crash-2, `half_sent_frames` | The same | Speaks today's | `SocketNetworkTest.halfSentFramesAreBoundedAndCrowdOutNoNode` |
| wrong-14, `id_served_as_a_block` | It finds a block by fixed offsets. A batch's header has grown by 8 bytes, and an entry's by 12 | Has the new offsets | The object log's `DamageTest.aRecordDoesNotPoseAsABlockAfterThreeFlipsThatAgree` |
| hang-40, `refresh_of_another_index` | Its feed is [paced](pacing-feeds.md), so no backlog lasts | Sends eight large requests at once. None of 30 searches failed | `RefreshTest.onlyItsCallerWaitsForARefreshThatNoReplicaHasReached` |
| hang-42, `bucket_stalls_in_a_backlog` | The same | First pauses the indexers, after which no feed is paced for them. None of 52 searches failed | `LagTest.aReplicaInABacklogAnswersAgainOnceWritesArrive` |

The tests of loss-30 run real processes, and also demand the writes of the lost time. The others check the same rule in the simulator or on one class, so they would miss a fault that only whole nodes show.

## Again, at 712b055d

That build has the brokers' log in the bucket, probes and the guarded switch. The same 17 cases of 0.4.0's losses and wrong answers passed, and so did the four of acceptance.
Of the first 110 of the 164 cases of fixed bugs, two failed that had passed before.

| Case | Cause | What became of it |
|---|---|---|
| wrong-15, `keyed_resend_through_an_alias_across_the_upgrade` | A regression: the resend's items had another `_primary_term` | [Fixed](bugs/wrong-15.md). It then passed unchanged |
| loss-5, `new_broker_at_a_stopped_brokers_address` | It moves a broker to its next port, which is now that broker's port for probes. The broker stayed down, and its shards waited | A copy that moves it by two ports passed. Its first run, at a load of 400, did not reach its check |
