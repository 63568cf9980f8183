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

## Leads that nobody has followed

- `RunTest.partsShareARunAndMergeIntoOneReport` failed once, at a load of 200: one part ended early, and the other waited 15 minutes for it. `RunThreads` had dropped the first part's error, and now reports it.
- `POST /_log/_rejections` for a position far beyond the tail gave no answer within 20 s.
- A CSV with a header of two names above wider rows of text takes it for a title, with only a note.
- `matched_queries` within `top_hits` differs from OpenSearch beside a named `post_filter`.
- An empty lenient `match` with `zero_terms_query: all` finds nothing on a field that is not indexed. `[null, "1,2"]` is taken for a point.
- A repeated `deleteProducer` whose first answer was lost no longer tells the last sequence.
- A reindex whose snapshot is damaged may fall back to a base from before a gap, and swap without that gap's documents.
- `_delete_by_query` on an index that is being restored answers 200, and the copies arrive afterwards.
- A source that begins to hide fields during its reindex shows them in the new index.
- An earlier reload's rows have no mark. Once its job is forgotten and its alias removed, a reload of an older file through a second alias is undone.
- A program that reads an export's parts in turn may lose those that wait for 1.5 retentions and 10 minutes, though it holds them.
- `promote` of a mirror that was turned off says that the old cluster takes no more writes, and stops nothing.
- `roll --force` takes a passing "no" from `can-stop` for final. A mistyped file for a bucket can echo part of a secret as an unknown key.
