# A check of the changed tests of 0.7.0

By a model that wrote none of the changes, from 2850d404 to c3512b56. It only read, and ran nothing. It read each changed or removed line of an existing test, but few tests that were merely added.

| Test | Verdict |
|---|---|
| The outside judge, `deletion_cases.py` | **Weaker.** Once 60 s have passed by the timestamps, it takes either answer if a takeover lies between. So it misses a deletion that an outage has aged; `DeletionAgeTest` still sees that. It is stricter on appended deletions |
| `PacerTest` | **Weaker,** as the guard is slower by design: a rollback comes after 3 slow periods (was 2), and 4 of refusals (was 1). One pacing's 10,000 became 100,000 |
| `KeyClaimsTest`, a case of `AliasesTest`, two of `NameChangesTest` | **Removed** with their code, part of which b6f7b784 brought back. No test was found for the 500s for a claim of 0.2.0 or one that cleanup took, and the resend through an alias has lost its own. After a swap of the alias, such a resend no longer gets its first answer |
| `TenantsTest` | As strict for the new rule. A resend across the upgrade that has a rival token now gets 500, not its first answer |
| `SlowNodesTest`, hang-13 | As strict: seed 6 is among the 64, and the limit is the same. While it is a known bug, the first failing seed ends it, so it shows nothing of the later ones |
| `IndexerMemoryTest` | The unmarked test asks less, since it goes by the new limit. Its old body stays as a known bug, so the pair is as strict |
| `BrokerRetentionTest` | `crashesInTheMiddleOfMovesLoseNothing` was loosened and is restored. The case of loss-855 now kills the brokers and drops a wait of 60 s. It is as strict, with the new case in which they live |
| `LongHistoryTest`, the store's `Saboteur` and `ChaosTest` | As strict for data. Emptied files and the empty mark are not counted; `HousekeepingTest` bounds the former |
| `FormatLevelTest`, `SettingsTest`, `OldLogTest` | As strict: each level is one higher |
| `MappingTest`, `LastCopyTest`, `ProcessListTest`, `LiveCopyTest`, `ReusedSequenceTest`, `ProducerTableTest` | As strict or stricter |
| `HiddenFieldsTest`, `WritesByQueryTest`, `PairedFeaturesTest`, `SocketNetworkTest`, `IndexCreationTest`, `Model`, `shard.pml` | As strict, for behaviour that was changed on purpose |
| `HiddenLifecycleTest` | Replaced by `LifecycleRulesTest.rulesThatHaveNotBeenReadAreUnknown` |
| The others | Signatures, fixtures, tags, new cases, or the mark of a fixed bug |

## The runner

Every class whose name ends in `Test` is run once; the only other files with tests are two shared contracts. A failed or hung JVM, a linter and both background checks each fail `.ci/run`.
It trusts a JVM's exit code, so a test that called `System.exit(0)` would hide up to nine other classes. Only programs' entry points have that call.

## The last changes to the product

No new way to lose data, answer wrongly or split replicas was found in those after a540bbb6, or in the limit on fields of 0f445dcd. Its sums of memory were not checked.

| Where | What remains |
|---|---|
| `OwnerlessClaims.requireOwn` | Release 0.2.0 recorded no revocations. If a token claimed a key there and was revoked, the cluster's token can join that claim after the upgrade, and its equal write is dropped. This rest of [loss-857](bugs/loss-857.md), which its author reported, has no test and was not among the known issues |
| `LifecycleRules.learn` | With `lifecycle_checked`, eight errors in a row count as a fresh reading, even before the first. A harmful rule then goes unseen until the store shows it. The operator has vouched for that |
| `SimulationTest` | Seed 2000000014 once failed with "a position never changes". The reader found no diagnosis; it is [wrong-1191](bugs/wrong-1191.md) |

Afterwards the rest of loss-857 got its test and its row, and the resend through an alias a test.

## A second check

By a model that wrote none of the changes, from 40a972393 to 609d39614. It read every change to an existing test, but for lines added to `PointWritesTest` and `places.txt`.

| Test | Verdict |
|---|---|
| `FirstStartTest` | **Weaker.** It looked at every writer's clock, and now at one write, so at one writer |
| `FeedCreditTest`, floods on a very light load | **Weaker** on the rate, which is now a mean over 600 s, not 60, so a slow start could hide. None does: it passes with 60 too. Stricter on the backlog |
| `FeedCreditTest`, starved copies | **Weaker,** by design: a stall must cause a limit after 3 s (was 2). A new case demands none after 2 s, but only where the copies' delay is 250 ms, not 1 s |
| `ClusterClockTest`, the median | **Removed** with `SlowTime`. `OrderClock`, which replaces it, is tested only through `FieldOrderTest` |
| `FeedCreditTest`'s other cases, `SearchTrafficTest`, `FieldOrderTest` | Stricter: lower limits, and five marks of known bugs are gone. A new one shows the rest of loss-1040 |
| `SegmentErasureTest`, `TwoBrokersLostTest` | As strict. The first now finds any five characters of an erased text. The second waits for its situation instead of 5 s, and asserts it |
| `CostTest`, `RequestsTest`, `LateRequestsTest`, `PairsDifferentialTest` | As strict, for behaviour that was changed or added on purpose |
| The others | Signatures, names, fixtures, new cases, or the mark of a fixed bug |

### One failure of `RecoverManyShardsTest`

Its message was not kept, so the cause is not known. The steps of its case at the defaults ran three times on real processes, with the object-log service paused during the copy, and lost no write.

| What could fail | Evidence |
|---|---|
| The fixture excuses one refusal of an append, but the 1 s deadline has a second, `the node was too busy to read the request in time` | The likeliest. A new writer that was paused for 1.1 or 2.2 s gave it for half a second, up to 147 times in a row. Resends then succeeded |
| `up` gives up after 5 minutes | After the recovery it took 55, 68 and 118 s on four shared cores |
| The fixture trusts the copy's lag even while that is marked as unsure. A service that sees itself judged down counts from 0 again, so the disks could go before the bucket has the writes | Only read: no pause caused it. Health's `recoverable_age_millis` heeds the mark |
| The guard rolls the switch back on starved cores, or a refresh, a status or a read gets one 503 | Only read |
