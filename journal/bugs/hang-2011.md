# hang-2011: a zone's return fails queries for seconds, and keeps writes waiting

**Open. Found by** a tester, a model, on one machine and on many. A write waited 2.7 to 6 s.

**Cause,** for writes: the zone's cold writers get their shards back and stall, as in [hang-1615](hang-1615.md).
On many machines gets waited in just the seconds in which those shards had no writer. The zone's copies also rebuilt themselves from snapshots and from other zones, and slow nodes were sought through detours; [hang-2004](hang-2004.md) has the fixes of both.

**Failed queries at the return were not reproduced.** A simulated zone whose indexers return 20 times slower for 3 s, at 60% of the capacity, failed no search.
`zone-at-peak.json` needs more than the 14 cores at hand: at 30% of its load they were overloaded before the fault. At a tenth, in one run with those fixes and without hang-1615's, it missed five of its six checks:

| | Queries | Writes |
|---|---|---|
| The zone dies | Seven failed, the first since the Java client could not connect; not traced. Others waited 2.5 s | 2.5 s |
| It returns | None failed. The p99 was 1.8 s as its writers began to listen, and 2.5 s for gets as shards moved back | 3.2 s |

Its eight JVMs start on the others' cores there.

**Test.** `StarvedWritersTest.aZonesReturnKeepsNoWriteWaiting` is expected to fail, also with hang-1615's fix: it freezes each writer just as its first shard comes, and a freeze is found only after 400 ms. The queries have none.
