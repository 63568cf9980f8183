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

## On 197 nodes, at c6795951d

A zone lost power for 35 s during a switch to objects. Appends at the other zones waited 12 s, and green came 139 s after the return. [The first run](../faults-at-full-size.md) had 3.4 s and 80 s.
The runs are not alike. The first switched to brokers, kept its metadata leader, and had hardly any time stolen on the machines that were measured. In the second, two of the eight surviving writers' machines lost 20 to 60%, and their seven writers had been left one or two shards each.

**At the loss, one writer inherited nearly everything.** The status of each second shows this:

| After | |
|---|---|
| 0.6 s | A new metadata leader is elected |
| 3 s | No node is down yet; in the first run all were. The leader counts none of the 27 other writers as fit |
| 5 s | The zone is down. It had 93 shards, and **one writer has gone from 7 to 86**. Most others have 6 to 8 |
| 8 s | That writer has opened them all |
| 10 s | They are spread evenly, so 77 of the 93 have no writer for a second time |
| 12 s | All take writes |

The cause is read from the code, and was not reproduced. `Handover.pastTheLimited` deals a dead writer's shards only to those that are alert, however few these are, and a new leader under load may count just one. A bound on an heir's burden only ranks these candidates.
That rule is older than the first run. hang-1615 extended it to cold writers, but none was cold: they had run for three minutes. The cure would be to let an heir that is not alert come before one that has twice its share.

**At the return, the stores were overloaded.** Objects were sound for 33 s, until the zone's indexers had opened their copies and began to catch up.

- The stores' gets rose from about 300 a second to between 1,200 and 2,200, for a minute. The mean put went from 25 ms to between 350 and 750, and 37 writers left objects within two seconds. Writers came back and left again for 43 s more.
- In the first run the gets reached 500 to 1,400 for 25 s, and puts 90 ms. No write depended on them there.
- One store had its loop running or waiting for a core 90% of the time, with 10 to 15% stolen. It dropped out several times, and green waited 4 s for it after the last copy had caught up.
- Five of the 40 copies fell so far behind that they opened again from a snapshot, four of them 88 to 102 s after the return.
- We guess that the gets were the copies' replay, which in the first run the brokers served. The records do not say what was read.

**The leader was deposed** 73 s after the return, while shards went back and forth. Its loop was running or waiting for a core about 90% of the time, with 6% stolen and no long collection. Each successor's loop was as full within a second or two.
That a late loop cost it the lead is a guess, since the members log no reason. Searches were away for 16 s from then on, and health named the metadata store.

**No change between the runs is shown to be at fault.** A pass of the witnesses took 7 to 18 ms, against 6 to 14, and up to 68 ms only in the seconds of the takeovers. The writers left objects when these really were slow.
Two things cannot be told from these records: whether copies that reopen a synced checkpoint read more from the stores, and what the census of the order costs the leader.

## Test

`StarvedWritersTest.aZonesReturnKeepsNoWriteWaiting` is expected to fail, also with hang-1615's fix: it freezes each writer just as its first shard comes, and a freeze is found only after 400 ms. The queries have none, and neither has the lone heir.
