# A check of changed tests

A model that wrote none of the changes compared the tests that 0.6.0's fixes changed with their old forms. These were weaker.

| Test | Change | Now |
|---|---|---|
| `BrokerRetentionTest.crashesInTheMiddleOfMovesLoseNothing` | A minute more for a moved segment to leave the disks | The 8 s are back |
| `IndexerMemoryTest.anIndexersLimitsAddUpToLessThanItsHeap` | It assumes that each use gives way in time | The old sum is back, as a known bug of [crash-4](bugs/crash-4.md) |
| `ShortStallTest.aCopyThatMeetsAShortStallUndoesNothing` | Nothing showed that the later order landed during the stall | Checked again. Its answer may wait a second, which is a cost of [loss-1](bugs/loss-1.md)'s fix |
| `ActionsTest.updatesThatReturnTheirSourceTakeTurnsForMemory` | One request fitted in place of two, which a plain lock passes too | Two again, in more memory, as their budget was halved |
| `ReplacedRunsTest` | Runs that reach neither the metadata nor a broker no longer have to serve reads | Kept, as a cost of [wrong-222](bugs/wrong-222.md)'s fix |
| `TermMakerTest` | Applying a logged document may take 1.5 times the limit of steps, not 1.1 | Kept. New writes stop at the limit |

## Why a moved segment stays on a broker's disk

The guess was that a file waits to settle before it is rewritten. That was wrong. At da3c36c3, 5 of 24 seeds still had the first segment's blocks after a minute, so the longer wait would not have helped.

In seed 1 they lay in the journal's next file. The journal takes a dead file for that once its open one is half full, and does not clear it. The writes had stopped, so nothing overwrote it.
`Rot.soundBlocks` scans raw bytes, and finds such blocks. The other four seeds were not traced.

Clearing each reused file would write the journal twice. So a journal that has had no write for 5 s now closes a reused file, which cuts off its old bytes, and frees a reused successor.
`HousekeepingTest.deadBlocksLeaveTheJournalsNextFileOnceWritesStop` fails without that, and `BrokerRetentionTest` is unchanged.

## The second check

Another model that wrote none of them read the changes to existing tests from `b97467de` to `88fed0ef`. A verdict is from reading, unless it names a run.

### Weaker

| Test | Change | Now |
|---|---|---|
| `CostlyTenantTest.soDoesItsReplacement` | It allowed 100 of the backlog's 2,000 documents before the answer, not 50 | The old bound is back, and passes |
| Its `soDoesAListOfItsRejections` and `soDoesItsExport` | The same, though neither may repeat its request now | **Still weaker.** They take 70 and 90, and answer about 0.5 s after a refresh would. A get before them did not help |
| `shard.pml` | A roll keeps its backend, as in the code, so the two searches of a switch no longer roll. `ROLL_ON_BROKERS` has one position, where they had two | **Still weaker** for rolls on brokers. With two, a hashed search filled 2 GB after 45 million states, with no error |

### Other set-ups, as strict

| Test | Why |
|---|---|
| `CostlyTenantTest.aFreshSearchWaitsForNoOtherIndexsPendingText` first waits for the log to be read | The old test was wrong: in a run with 2,000 empty documents it failed alike. A fresh search just after a burst can still get 503 |
| `FallbackTest`: puts take 560 to 610 ms, not 400 to 450 | Its subject is a store that is never returned to. In a run at the old speed the shard returned, as [hang-203](bugs/hang-203.md) demands. Its bounds are the same |
| `LostSwapTest` stops before the swap is answered | An answered swap is now archived or owed. In runs, the case without metadata failed without the last fix, and both resends failed with no hold at all |
| `TakeoverTest`: announcements lie on the open segment's backend | No other is made now. The faults and the outcomes are the same |
| `LastCopyTest` and `ReplicationTest` flip both headers | One flip no longer makes a file unreadable. A new test has that |
| `ChainTest`: a deposed owner's segment dies at the heir's link | The old rule would delete a roll that a takeover needs, as the model's `KEEPING_ROLLED` shows |
| `BrokerDamageTest.damageToTheOnlyCopyOfAnUnconfirmedBlockDoesNotHoldATakeover` supplies the witnesses' verdict | Weaker alone. As strict with `UnreleasedTailTest`, which asks real witnesses |
| `ModelTest` shows `LINK_EPOCH` under other bounds, and compresses its states | The guard must still be needed, and that compression loses nothing |
| `SlowNodesTest`: the simulator now says when a loop has caught up | Its limits and seeds are the same. `HttpServerTest` has the real loop's part |

### Stricter

- The judge of copies reads the packs too, and excuses no wait for an announced segment. Each seed keeps its archiving, and runs at the defaults too.
- More cases or checks: `SearchTrafficTest`, `SurgeQueueTest`, `ClusterRecoveryTest`, `RestoreAfterLossTest`, `LayoutChangesTest`, `RecoverFromBucketTest`, `RecoverManyShardsTest`, `RecoverLostBrokersTest`, `AbsenceTest`, `SwitchTrapsTest`, `typing.txt`, and the model's five new guards.
- Fewer excuses: `WriterMemoryTest`, `RunTest`, and the guarded switches of `EndToEndTest`, `ClientsUnderSwitch` and `runbook-upgrade`.
- `RecoverFixture` resends far less. Its append to 256 shards still has up to 20 attempts, so it is **weaker than before `9229ee61`**.

The other changes only add tests, share helpers or follow a signature.

### Marks removed from bugs that are not wholly fixed

| Bug | What is left | Does a marked test show it? |
|---|---|---|
| [hang-25](bugs/hang-25.md) | That key's GET waits for the dead store, and a listing can too | No. `AbsenceTest` expects the GET to fail |
| [hang-203](bugs/hang-203.md) | With real services paused half the time, three of four guarded switches rolled back for refused writes. Not traced | No |
| [hang-202](bugs/hang-202.md) | The resends are gone, but feeds still waited over 20 s in real runs, and more queries failed | Only [hang-660](bugs/hang-660.md) |
| [hang-7](bugs/hang-7.md) | A switch in doubt, and an urgent cut in mid-roll | The first, as [hang-670](bugs/hang-670.md) |
| [hang-9](bugs/hang-9.md) | Servers that pass small appends and swallow large ones | No |
| [hang-4](bugs/hang-4.md) | A filled disk with under 512 MiB of log, with copy on write, or with a restart between cuts | No. Its two marks are for the bucket |
| [hang-10](bugs/hang-10.md) | A shard's first block, and a stored file that loses both headers | The first |
| [hang-304](bugs/hang-304.md) | Snapshots, 429 for `_bulk`, and floors for over 32 indexes | The first |
| [hang-13](bugs/hang-13.md) | One seed waits 2.1 s | Yes |

### Earlier changes

| Change | Verdict |
|---|---|
| `typing.txt`, `3dbe3768` | Stricter: it only adds requests |
| `typing.txt`, `dbee829e` | **Weaker:** six of those were removed because they failed. `PairedFeaturesTest` held two of the refusals, and now holds all six. Their error's type still differs from OpenSearch's, and no test shows that |
| wrong-540, `666e34be` and `b97467de` | As strict. The refusal names two dates, and each has a test. In a run without the fix, the successor's failed |
| loss-541, `643e4b98` | Stricter. It now also demands that the twin was asked for, and it failed in a run without the fix |
| `SearchTier`, `15acadf8` | As strict: its stand-in answers one more method |

### Ports of the cases that no longer reach their checks

[The last check](last-check-of-cases.md) names the tests that this table does not. Only those of loss-30 run real processes.

| Case | Verdict |
|---|---|
| loss-30's four | Stricter: they demand the lost time's writes too |
| `new_broker_at_a_stopped_brokers_address` | As strict: `StrangerTest.aNewBrokerAtAHoldersAddressDoesNotTestifyForIt` |
| `write_in_the_wrong_shard`, `wrong_shard_during_a_load` | As strict. There is no load, but the write must never reach the log |
| `id_served_as_a_block` | As strict. `DamageTest.aRecordThatFitsTheRestOfItsRunDoesNotPoseAsABlock` has the case's single flip |
| `guard_is_silent` | As strict together: `StaleGroundsTest.aBackendIsNotDrainedWhileAGuardMayRollBackToIt` and `PacerTest.aPlanThatCannotRollBackDoesNotDisarmAnothersGuard` |
| `refresh_of_another_index`, `bucket_stalls_in_a_backlog` | They were weaker: one had no backlog, and the other no search. `SearchesInBacklogTest` now has both, and each failed with its bug put back |
| `refill_after_a_swap_whose_node_stalls` | None was found. `UnheardDeletionTest.aRefillIsKeptIfTheSwapsNodeStallsOnceItIsStoredAndTheResendGets404` now forces its steps. It has not been seen to fail |
| `entry_of_two_million_writes`, `half_sent_frames` | **Narrower.** They check tighter limits on one class, but not that a whole node's heap survives the case's load |

## The third check

A third model, which wrote none of them, read `8ad27e0b` and the changes from `88fed0ef` to `807c22d6`. A verdict is from reading, unless it names a run. Nobody else has checked its own tightenings.

### Weaker

| Test | Change | Now |
|---|---|---|
| The outside judge, `411a8430` | It accepts a longer memory of a deletion after a stall, as [wrong-850](bugs/wrong-850.md)'s fix needs. But it allowed a takeover's time twice | That counts once. `deletion_cases.py` tests both bounds, and failed before |
| The same | Within a stall's length after the 60 s, either answer passes | **Still weaker:** only the writer knows what it skipped. So the judge would miss wrong-850, which `DeletionAgeTest` catches |
| `RunTest`, `b279529f` | It no longer demanded that an index is created at the first attempt. That had failed on busy cores ([hang-698](bugs/hang-698.md)) | The check is back, and passed in one run |
| `UnreleasedTailTest`, `8677175f` | It lost a shard's first block, and a witness that is not heard | Both are back, the first as a known bug |
| Two more of its cases, and one of `BrokerDamageTest` | They are expected to fail, as [hang-10](bugs/hang-10.md)'s fix was undone | Kept. They demand the same outcomes, and the bug is listed |
| A tester's recorder, which is not in the repository | It forgave a job's order any answer with "already", if the job was done later. Only a resend after the job's end may get that | A copy demands a resend, a 400, and a job that is done at once. On made-up answers it refused both wrong cases; it has not met a cluster |

The tightened judge's replay accepted one real run of `partitions`, in which no deletion grew old enough to be forgotten. That run failed otherwise, and proves little.
Its checkout was updated meanwhile, so restarted nodes ran another build and refused searches. Three answers were also up to 0.4 s late, on four cores that compilers shared. It was not repeated.

### As strict

| Test | Why |
|---|---|
| `RecoverTest`, `RecoverFixture` | They expect `recover`'s new sentence, which claims less. The checks of the log are the same |
| `BucketMoveTest`, `SparePacksTest`, `TwoBrokersLostTest`, `StuckShardsTest`, `RollTest`, `GrowingMappingTest`, `SearchTier` | Shared helpers and new arguments leave the old cases' steps as they were |
| `SimCluster` can give an indexer another bucket | Older tests do that only to object-log services |
| `SoundDiskTest`, `ColdStartTest`, `EarlierWritesTest` | Their set-ups changed for new cases. In runs, their old forms pass on the new code |
| `DamageTest` lost a case | It repeated the first of `aRecordThatFitsTheRestOfItsRunDoesNotPoseAsABlock` |
| `8ad27e0b`'s ports of the two backlog cases | They have the scripts' timings and 60 searches, and demand that the backlog lasts. A cut from the log stands in for the paused bucket; `backlog_cases.py` has real processes |
| Its port of the refill | It forces the order that the script tries 15 times to hit. Its other changes only add checks |

### With the fix undone

| Fix | What failed |
|---|---|
| hang-698 | `HttpApiTest.aTakenNameKeepsItsLabel` |
| hang-710 | `RefreshTest.refreshesThatShareACommitKeepTheirOwnTails` |
| wrong-762 | The change of `/resought` in `typing.txt` got 200 |
| wrong-763 | Both of its searches in `typing.txt` differed from OpenSearch's |
| loss-764 | 12 cases of `DataFolderTest`, the new one of `BrokerDamageTest`, and two of `LastCopyTest`'s three. `found-1.object` passes either way |
| A drop is staged before a write to its name | The port of the refill kept 1 document of 13 |
