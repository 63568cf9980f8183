# The first checks of 0.8.0

The testers were models, on real processes. Each had three or four cores of a machine whose load was often over 100, so no wait was judged.

## Before the fixes

Three testers read the code behind the promises at a059f04ff, which is 0.7.0 at level 6, and aimed at it. Only one find took a fault.

| Part | Finds |
|---|---|
| The core | crash-2100, loss-2101, wrong-2102, wrong-2103 |
| Clients and search | loss-2120, security-2121, wrong-2122, wrong-2123. Over 10,000 random searches agreed with OpenSearch |
| Operators' tools | wrong-2140, loss-2141, hang-2142 |

The first also kept a record: three runs with 58 faults, 68 switches and 27 jobs, and 23,600 acknowledged writes that were compared with the log. A doctored record tripped the six new checks that were tried.
No write was lost, doubled or reordered. One run gave up its wait for green after both object-log services had restarted on starved cores, so its last comparisons were not made.
It newly reached named producers that abandon a request, the deletion of a name, rejections by ack, writes by query, takeovers without coordinators, and pauses. It reached no power loss, damage or wait.

## After the fixes

Each group of fixes got a new tester, who also read the tests that had changed. Nearly every one found something, and mended it; those mends had no tester of their own.

| Fixes | Found |
|---|---|
| Jobs and `load` | loss-2300 and wrong-2301, both in the fixes. Jobs held in a cluster of both releases |
| Heap and search | wrong-2311, and hang-2310. `FollowingTest` had been loosened after it failed; it was right, and is as before again |
| Members | hang-2321, and hang-2320, which is only named in health |
| The mirror | hang-2340: a drill stopped production when the mirror's store was away for 17 s |
| New fields, sockets and clients | wrong-2330, and that wrong-35's two at once are only rare |
| Tokens | hang-2350: the fix stopped named tokens in outages that they had survived |
| Deleted data, and the first testers' finds | loss-2360 and hang-2361, both in the fixes |

## Their leads

A further tester followed these, and four from the checks of 0.7.0. Its fixes had no tester of their own. Each fix that has a test was seen to fail without it.

| Lead | Result |
|---|---|
| A reindex falls back to a base from before a gap | Real, and the worst: passing errors of the bucket were enough. Fixed, [loss-2540](bugs/loss-2540.md). Checking that on real processes found [wrong-2548](bugs/wrong-2548.md), which the simulator had hidden |
| A source begins to hide fields during its reindex | Real, also in a reload. Fixed, [security-2541](bugs/security-2541.md) |
| `_delete_by_query` during a restore | Real. Fixed, [loss-2542](bugs/loss-2542.md) |
| An earlier reload's rows undo a later one | Real. Fixed, [loss-2543](bugs/loss-2543.md) |
| A short header of CSV is taken for a title | Real. Fixed but for two shapes, [loss-2544](bugs/loss-2544.md) |
| A bucket's file echoes part of a secret | Real. Fixed, [security-2545](bugs/security-2545.md) |
| The Java client's `call` fails a long poll | Real, and fixed ([hang-2611](bugs/hang-2611.md)): a poll with `wait=40s` failed. `read` is not affected |
| `promote` of a mirror that was turned off | True by reading. It now says that it cannot stop such a cluster, [wrong-2547](bugs/wrong-2547.md) |
| An empty lenient `match` | Real, for a text. Fixed, [wrong-2549](bugs/wrong-2549.md). `match_bool_prefix` also takes options there that OpenSearch refuses, and that stays |
| `roll --force` takes a passing "no" for final | Fixed already, [hang-2480](bugs/hang-2480.md) |
| A wide segment stops all erasure | Fixed already, [security-2004](bugs/security-2004.md) |
| `_rejections` beyond the tail | No bug. It waits 60 s for the write to be applied, and answers `"unknown": 1` |
| `[null, "1,2"]` is a point | No bug. The manual lists nulls among points as a difference |
| An export's parts that wait too long | No bug, by reading. Erasure needs that limit, the manual states it, and the reader gets 404. `export` takes a page of each part in turn |
| A repeated `deleteProducer` | No bug, by reading. It fails as `UNKNOWN`. If the first copy had only fenced the name, another call tells the sequence. If that had freed it, nothing is left to tell |
| `matched_queries` in `top_hits` | Not reproduced. Beside a named `post_filter`, with a named query and without, the answers were OpenSearch's |
| A page of large rejections always times out | Not reproduced. 400 of 400 KB took 4 s from a bucket that needs 80 ms for a get. The time grows with their bytes, and 1,000 of 1 MiB were not tried |
| `RunTest.partsShareARunAndMergeIntoOneReport` failed once | Not followed. It now reports the error that it had dropped |

Twenty-one odd documents also went through `export` and `load`, `restore` and `reindex`, and kept their bytes and versions.

## Around the fixes of the old losses and the outages

The testers were models, on real processes, at loads of 50 to 300, so no wait was judged. Before the fixes, one aimed at the changes for speed, and one kept a record of the core: 14 runs, with 1.56 million acknowledged writes. Neither found a bug. The third followed the leads above.

| Fixes | Found |
|---|---|
| loss-1, 857, 858, 1620, wrong-35, 2270, 2271 | hang-2730, in the fix of loss-1. loss-251 and loss-857 were only read |
| The Java client's window, costly backlogs, jobs and `load` | hang-2740, in the fix of hang-2010, and loss-2741 |
| Witnesses and takeovers | hang-2760 and hang-2761, both in the quorums. hang-1614 and hang-2590 were only read |
| Synced checkpoints, held searches, aliases, the coordinator's sweep | security-2770, in the fix of security-2003. hang-2009, 2012 and 2361 were only read |

Those mends had no tester of their own, nor had hang-1110, 1612, 2591 and 2750.

Three changed checks are weaker than before. `bench` counts the Java client's own refusals, so their p99 no longer judges the cluster's. In an overload its probes have a token of their own. `LateWitnessTest` no longer tries a late service or indexer for a false alarm.

Leads that nobody has followed:

- `_reindex` from an index that is being restored answers 200 with what has been copied so far.
- After an accepted loss of the whole log, a restore to an instant in the gap says falsely that the index had no documents.
- The trial in `Effects.planRejection` may repeat a write that was applied early.
- A coordinator remembers the bucket's label for a minute, and may delete dead objects while `move-bucket` copies them.
- Reads that the Java client drops from its own line renew its limit.
- The chart gives writers no lasting disk, so `recover` there may always need `--lost` for them.
- `GroupSearch.unpack` counts a source both packed and whole. `Laggards.starved` has no limit in time.
- While disks filled, health said for 8 s that no writes were taken, and 10,000 were.
