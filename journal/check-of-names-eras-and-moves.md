# A check of names, eras, ages and bucket moves

A tester (a model) who wrote none of it read what changed from 4a0aa5b3 to cad43f97, and tried the likeliest breaks on real processes.

| Tried | Result |
|---|---|
| `move-bucket` with late listings, or with an endpoint that leads to an empty bucket | [loss-40](bugs/loss-40.md) |
| `move-bucket` while a writer and its service sleep | They acknowledged nothing in the old bucket, but see [hang-50](bugs/hang-50.md) |
| 63 swaps, 52 deletions, and 67 first writes that race an alias, under pauses, kills, switches and restarts of all metadata members | Each of 3,262 requests was logged once, in the right index. No false dispute |
| Recorded tails, running time, unordered listings, and old disks under eras | Only read. Nothing found |

Leads that were not tried:

- `add --like` with a file that still names the old bucket, as a bundled store's does, would start a new backend there.
- A partition's first snapshot has no pointer for a move to rewrite. An indexer that is cut off could publish one that lies in the old bucket.
- `Order.Intake.committed` forgets no subject.

## Are the tests that changed from d0999cd9 to cad43f97 as strict?

These are not:

| Test | What it no longer checks | Verdict |
|---|---|---|
| The simulator's `MemberChanges.finishOnceBack` | A change of members while the members go back to their old list | The workload was eased in a commit about the archive, with no seed named. The refusal that it cites needs a scripted test |
| `WriterMemoryTest.assertEveryJobIsRemembered` | That every resend is answered at its first send | Loosened for larger entries. Acks must still be equal, but any `OVERLOADED` is excused once |
| `FullOfOpenSegmentsTest.oneAtItsQuotaNeedsNone` (hang-4) | A bucket exactly at its quota | A quota of 0 keeps the known bug failing, but no fix that frees room can pass it |
| `NameChangesTest.alsoIfThatReleaseHasMovedIt` (wrong-15), removed | The resend on a whole cluster | The new answer is intended, but `AliasesTest` checks it only on a fake |
| `NameChangesTest.aWriterThatMissedADeletion…` and `CutHealthTest` | A first write without the metadata | The promise was narrowed, and the manual says so |
| `IsoDateTest` | That the parser refuses all that the old expression refused | The parser itself now says what is exempt. Old outcomes are still checked |
| `OldMetadataTest.aWitnessThatComesLateStopsALoneMember`, removed | A late witness of a lone member | `LaterHistoryTest` has only three members. A node that the old disk does not list can still come late |

The others are as strict or stricter. `SwapOrderTest` covers the three swap tests that it replaces, but no longer asserts the later put's status. `TimeWatch` now checks cleanup under wrong clocks too.
The changes to `TrimmerTest`, `GateTest`, `HealthTest`, `AliasesTest` and `SocketNetworkTest` follow intended changes of behaviour.
