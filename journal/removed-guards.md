# Can the simulator's checks fail?

**Problem.** Seeds that pass prove little unless they fail when the code is wrong. So each guard was removed in turn, with the rest of the code unchanged. The counts are from the
simulator as it was when each guard was tried.

| Guard removed | Failing seeds |
|---|---|
| **In seeds without indexers** | |
| A broker leaves only when no segment names it | 22 of 100 |
| A holder is dropped only when its replacements are whole | 3 of 100 |
| A takeover does not end a segment at damage | 9 of 200 |
| A damaged file is scanned, and kept until the broker is whole | 5 of 200 |
| An unreadable sector is damage, and not fatal | 17 of 100 |
| A takeover looks for objects that a listing left out | 9 of 100 |
| Nodes go by the cluster's time | 6 of 100 |
| The same, in cleanup alone | 1 of 200 |
| Sessions, for all commands | 49 of 100 |
| A Java client asks its URLs again when its writers are gone | 3 of 100 |
| In seeds with moves: a broker answers only to its own name, and takes no running node's address | 19 of 200 |
| In seeds with moves: metadata members heed their witnesses | 5 of 200 |
| A link to brokers that have left is refused | **0** of 200; `RemovalsTest` forces it |
| A checkpoint that a pending link leaves out is not recorded | **0** of 200 |
| A listing goes on after an empty page | **0** of 100 |
| **In seeds with indexers** | |
| An unknown outcome without a key is a 500 | 30 of 40 |
| A write that may still land counts as unknown | 30 of 40 |
| Sessions, for changes of indexes and aliases | 12 of 100 |
| An order that was overtaken changes nothing | 31 of 40 |
| A writer logs a due drop ahead of the name's next write | 31 of 40 |
| Writers refuse writes by old aliases | 4 of 100 |
| A get confirms its alias | 2 of 40 |
| A get that is asked early must have reached the tail | 3 of 40 |
| A refresh stores its tails | 20 of 20 |
| Rejections go on record | 16 of 20 |
| Nodes go by the cluster's time | 2 of 40 |
| Ties have one order in the merge | 5 of 40 |
| An indexer gives up damaged files | 3 of 40 |
| Half a surrogate pair can be encoded | 2 of 40 |
| Added instead: a replica rejects one write in 2,000 by chance | 16 of 20 |
| Added instead: a dynamic field drops the cents | 19 of 20 |
| An outsized number can be compared, and a record's bug stops no indexer | **0** of 100 |

The seeds do not find the four in bold. These counts are from the simulator of release 0.2.0, which had fewer kinds of fault:

| Guard removed | Failing cluster seeds | Also caught by |
|---|---|---|
| The broker's seal check | 138 of 1,000 | `BrokerSealTest`, `BrokerChaosTest`, `BrokerConformanceTest`, `DuplicateTrapsTest` |
| The broker's incarnation check | 0 of 1,000 | `BrokerSealTest`, `BrokerConformanceTest` |
| Doubting a restarted broker's silence | 4 of 300 | `BrokerSealTest` |
| The broker's fsync | 53 of 300 | `BrokerSealTest`, `BrokerUpkeepTest`, `BrokerChaosTest`, `SwitchTrapsTest` |
| The metadata's fsync | 101 of 300 | `GateTest`, `RandomFaultsTest`, `MetadataClientTest`, `SwitchTrapsTest` |
| The metadata's catch-up gate | 0 of 1,000 | `GateTest`, `RandomFaultsTest` |
| The fence check | 2 of 1,000 | `FencingTest`, `RandomRunTest` |
| The checkpoint of producers | 129 of 300 | `DuplicateTrapsTest`, `SwitchTrapsTest` |
| The check for a gap in a pipeline | 127 of 300 | `ProducerTableTest`, `DuplicateTrapsTest`, `SwitchTrapsTest` |
| A trim waits for consumers | 166 of 300 | `ClusterStateTest`, `DuplicateTrapsTest`, `SwitchTrapsTest` |
| A trim keeps the newest checkpoint | 3 of 1,000 | `ChainTest` |
| A bridged write is durable in the new segment | 64 of 300 | `SwitchTrapsTest` |
| A bridged write is durable in the old segment | 2 of 300 | `DuplicateTrapsTest` |
| A link needs the current epoch | 7 of 300 | `ClusterStateTest` |
| A tail is confirmed with the metadata | 1 of 300 | `SwitchTrapsTest` |

The metadata store's guards were tried on its own tests:

| Guard removed | Caught by |
|---|---|
| The sessions | `SessionsTest`, `RandomFaultsTest` |
| The stored list | `GateTest.aMemberWithAWrongListDoesNotSplitTheStore` |
| The gate | `GateTest`, `RandomFaultsTest` |
| The witnesses | `OldMetadataTest` |
| Eras and disputes | `LaterHistoryTest`, `OtherHistoryTest` |
| The barrier | `GateTest.aDeposedLeaderNeitherLetsAnOldDiskInNorServesAStaleRead` |
| No vote in the adopted term | `GateTest.aMemberCannotVoteAgainInTheTermThatItAdopts` |
| The fsync | `GateTest`, `MetadataClientTest`, `RandomFaultsTest` |
| The majority's confirmation of a `sync` | `GateTest`, `MetadataClientTest`, `RandomFaultsTest` |
| Followers pass requests on | `MembershipTest.nodesThatReachOnlyAFollowerStayUpAndCanCommit`, `PartitionsTest` |
| The leader asks its followers about a silence | `MembershipTest.nodesThatReachOnlyAFollowerStayUpAndCanCommit` |
| A leader with a slow disk hands over | `SlowDiskTest.aLeaderWhoseDiskLimpsHandsOver` |
| The clock that stands still | `MetadataClientTest.aStallOfTheWholeMachineElectsNobody` |
