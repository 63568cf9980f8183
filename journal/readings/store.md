# Reading: the bundled store and the disk monitor

Read line by line: `Inventory`, `InventoryFiles`, `LocalObjects`, `Janitor`, `Fetch`, `Piecing`, `DiskSpace`, `StoreReplica`, `AntiEntropy`, `Quorums` and `node.disk`,
and what 0.2.0 wrote. No way was found in which one witness drops a live object, a full disk stops a start, or a disk of 0.2.0 opens short.

## Found

Each test is in `LastCopyTest`, and failed before its mend.

| Fault | Mend |
|---|---|
| A new object's file swapped names with a listed one. The janitor found it under the other name, knew no such entry, and deleted it | A start that finds an unlisted file out of place looks into all the listed ones |
| Two full disks learned a second put as hollow and deleted their files of the first. The loss of the third disk then lost the object | The earlier file stays while the entry is hollow, and piecing can use it |
| With every root lost, versions began again. An old disk's object then replaced an acknowledged put | A start without a horizon skips 2^36 versions |
| A new object with a damaged header on one disk, whose other disk was lost or damaged too, read as absent, and its file was deleted | The store waits and names the file |
| Piecing judged by whichever header came first, and served an earlier put with the same CRC32C although the later could be pieced | The entry's own header judges |
| The spare file was deleted without a look, even if it held an object | The janitor deletes it |

The first rule for damaged headers knew only a file's version, and stalled 24 of 900 seeds of `ChaosTest`. The likely cause was files of entries that had been
replaced since, so names now have a hash of the key, and the rule is off while a horizon is lost. Those seeds then passed.

The longer names moved `FullStoreTest` to where a store that refused puts still reported usable space. It now reports none.

## Tests judged

| Test | Verdict |
|---|---|
| `Saboteur` never destroyed every inventory | Too narrow, and widened. It is outside the promise only with an old disk, since no copy of the delete is then left |
| It spared a disk's only file | Too narrow, and widened to every fault but the file's loss, which is an empty disk |
| It does not count a file that awaits deletion | Right: the store let that file go while its replacement was sound |
| `RestartTest` | Stricter, but it avoided a file that vanishes with its sheet. That case is added |
| A full store, and a flipped bit in an unacknowledged put | As strict as the cases that found them |
| A flipped byte in the root | `everyNodesBookkeepingIsMendedWhileItRunsOrAcrossARestart` does that to all three nodes, with every kind of fault |
| `DiskMonitorTest` | Each of its five tests fails when its rule is taken out |

With the wider faults, seeds 0 to 2,499 passed before the mend of the spare file, and 2,500 to 5,499 at 8f3c473.

## Left

- An unacknowledged put of other contents, whose only file rots or is lost after full disks have learned of it, makes its key unreadable until it is put again. The earlier files stay, but are not served: nothing tells this from an acknowledged put.
- If no header of an entry is left, an earlier put with the same size and CRC32C passes for it.
- A new object with a damaged header still reads as absent if its other disk comes back old, and not empty.
- An object that swaps names with `spare` is found only at the next start.
- The cost of rewriting the root, and the tenth of headroom, are still not measured.
