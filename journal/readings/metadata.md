# A second reading of the metadata

Read line by line: the sessions, the leader's decisions, the gate, the member's file and its migration, transfers, patches and the
checksum. Every command was compared with its text in 0.2.0, and each rule that differs is behind `Draft.replaysOldLog` or gives the same state.
Also read, with nothing found: consumers' owners, `Loop.within` and `retry`, `Backlog`, `HttpMemory`, `HttpConnection` and `Handshake`.

## Found and mended

| Fault | Mend | Test that failed before |
|---|---|---|
| A patch held each changed shard's whole row. With 4,096 shards, 20 replicas and the longest names, a writer's join made 6.2 MB and was refused every time | `ShardRows` holds only changed fields, each such change once. `ChainPatches` packs the chains | `LargeStateTest.aChangeToEveryShard…` |
| Any order overtook any other. A stream of signed writes to one value, as changes of names make, starved an operator's order through another node | Only an order with one of its `Subjects` in common overtakes | `SessionsTest.aStreamOfOrders…` |
| A client's own back-out did not stop its given-up order while an earlier command was still awaited | A client's own orders count too | `SessionsTest.anOrderThatWasGivenUp…WhileAnEarlierCommandIsAwaited` |
| Removing a consumer or a drain that had not landed committed nothing, so the late order still could | Both commit | `ConsumersTest.backingOut…` |
| A guard's rollback to a backend without servers was proposed for ever, and no later plan's guard or wave got a turn | The pacer skips what would be refused | `PacerTest` |
| A command inside `Noted` escaped the format level | It is unwrapped | None was run before the mend; `FormatLevelTest` now wraps its command |

## A switch had become slower

Seconds for a switch of all shards, to objects and back in turn, on an idle local cluster with two writers and heaps of 1 GiB. The machine was shared, at a load of 35 to 60 on 32 cores.

| Build | 256 shards | 4,096 shards | The file after six switches of 4,096 |
|---|---|---|---|
| 0.2.0, six switches | 0.14 to 0.58 | 0.88 to 1.62 | 14.8 MB |
| Whole rows, six | 0.25 to 0.60 | 2.10 to 2.73 | 31.8 MB |
| 0.2.0 again, ten | 0.13 to 0.53 | 0.71 to 1.17 | |
| Changed fields (b972d60), ten | 0.16 to 0.61 | 0.79 to 1.26 | 6.2 MB, in a run at the first commit of it |

A profile showed every node applying patches: on a member that was about 60% of the samples, three fifths of it decoding and a third the checksum.
The checksum now hashes a shared placement once, and its values are unchanged. No member ran out of memory in any run, but these had 11 nodes and not 58 machines.

## Tests

With their fixes taken out, these failed as they should: `WrongListTest`, the wait for all nodes in `SettingsTest`, the removal and locate cases of `GateTest`,
and the cases of `SessionsTest` for sessions that only fail and for orders given together.

The test of 2.7 million segments **passed** with the state in one piece, because simulated messages had no limit. They now have that of the sockets, and it fails.
The tests of torn and flipped files had moved to the new format, which left the reader of old files without any; `OldLogTest` has one again.

## Left

- A `rollback`, a revocation or an index's delete that finds nothing commits nothing, so a first copy that timed out may still land.
- A consumer's commit travels as all its positions, and each line of the history as the whole history.
- A guard whose rollback would be refused says nothing; its plan only stands still while the breach lasts.
- A file of 0.2.0 whose state expects six metadata members or more, of which three are listed, waits at the gate. That takes three replacements that were never removed.
- No fixture pins the new file's layout yet, and the next format level is still proved only on the module's rig.
