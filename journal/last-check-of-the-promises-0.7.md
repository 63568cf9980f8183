# The last check of the promises of 0.7.0

A tester, a model that had written none of the product, recorded what clients sent and got back from 18 real processes while they failed, and judged that record with [the outside checker](../docs/internals/outside-checker.md).
**No write was lost, doubled or reordered, no answer was wrong, and no node stopped by itself.** It found no bug in the product. Three runs [failed](#the-runs-that-failed).

The runs that count are of **102607390**. Two fixes landed while they ran, 354f0a2a6 and 0e0465ba4, and those and any later ones are not checked.
The cluster had 8 shards, three zones and six cores of a shared machine, at a few hundred writes a second, with `PROMISES_SLOWNESS=6` and `PROMISES_PACED=1`. So nothing here speaks for a peak. Most runs were shortened, to fit them in 28 minutes.

## The runs

| Run and seed | Faults | Verdict | Slowest answer to an append | Cores busy; seconds over 90% |
|---|---|---|---|---|
| `single-faults` 1642 | 8 calm switches, then 14 kills, pauses and cuts in mid-switch | Passed | 1.80 s | 53%; 0 of 118 |
| `power` 1532 | 3 power losses everywhere, with a broker's disk old or empty | Passed | 1.83 s | 73%; 7 of 107 |
| `roll-upgrade` 1642 | 20 restarts from 1831e5473, one back; level 4 to 5; 3 faults | Passed | 1.08 s | 68%; 4 of 155 |
| `partitions` 1642 | 7 cuts, 3 pauses | Passed | 1.65 s | 50%; 0 of 75 |
| `old-disks` 1642 | 5 old disks, each beside a cut or a kill | Passed | 1.81 s | 63%; 1 of 71 |
| `mirrors` 1642 | 4 cuts and a kill, then the mirror's end and `init --promote` | Passed | 1.01 s | 63%; 1 of 44 |
| `reloads` 1642 | 2 reloads, each killed once, under 4 faults | Passed | Not timed | 49%; 2 of 42 |
| `lost-zones` 1642 | 4 zones killed, frozen or cut off | Passed | 1.08 s | 65%; 2 of 79 |
| `seats` 1642 | 4 changes of members, under 8 faults | **Failed** | 1.81 s | 65%; 4 of 163 |
| The same, with the operator's step added | And a power loss on every member | Passed | 1.92 s | 73%; 19 of 100 |
| `upgrade` 1531 | From 0.6.0, with 7 kills and 2 power losses | Passed | 1.86 s | 73%; 17 of 86 |
| `stops` 1642 | 4 times, one node away and another killed with the consent of `can-stop` | Passed | 1.80 s | 62%; 2 of 50 |
| A flood, 1642 | Both backends frozen for 6 and 12 s, under 2,600 keyless writes at one node | Passed | 1.83 s | 52%; 1 of 47 |
| Odd documents, 1642 | Up to 1 MB, incompressible or not ASCII, on objects, under 6 faults | Passed | Not timed | 47%; 4 of 52 |

The flood, the odd documents and those in words below came from scripts that are not kept. In all, 293,385 writes were answered, 789,838 records read, and 36,233 gets judged.

## The promises

*Earlier* means that it held on a commit of the same day, from 600e65ad7 to be6eeaded, and was not run again.

| Promise | Verdict | Evidence, and the worst wait |
|---|---|---|
| 1. Acknowledged means saved: kills, pauses, cuts, power, one old or empty disk | Held | Every run. After a power loss, shards took no write for up to 30 s, most of it while nodes were started in turn |
| The same under damaged files, slow and full disks, wrong clocks and `recover` | Earlier | `damage`, `gray`, `clocks`, `recoveries` |
| 2. Exactly once, at its position | Held | 10,249 repeated answers were the same |
| 3. One order, rising timestamps, one backend for a position | Held | 748 joins between backends |
| 4. A refusal in 2 s, and a 500 only after the hold | Held | 1.92 s at worst. **Missed on full cores,** which the promise excuses |
| The brief: p99 under 2 s during a seal | Held | The worst shard's was 0.36 s, and the longest wait 0.40 s, resends included |
| One failed node costs a second | Held | Through each other gateway, every shard took a write within 0.39 s. A cut that left one writer alone with all backends cost 7.4 s |
| 5. An interrupted switch converges | Held | Every order ended. The brief's three failures at once: earlier, with quick seals. With slow ones, see [hang-1614](bugs/hang-1614.md) |
| 6. Cleanup waits for consumers and the retention | Held | Every listing of the chains. The 10 minutes for an indexer are not checked |
| 7. Reads are fresh | Held | Gets, searches, scrolls and facets |
| 8. Applied, or rejected on record | Held | Each listing against the replayed log |
| A release rolls in and back, and the level waits for every node | Held | Each shard took a write within 0.06 s of each stop. The command `roll`, with a mirror and a reload: earlier |
| `can-stop` is true | Held | After each of 24 stops that it allowed, appends, gets, searches and consumers went on |
| The full stop from 0.6.0 | Held | 40 s without writes, with two power losses |
| Members change under load | Held, with a documented wait | See `seats` below. All three replaced, and then empty disks with the old lists: earlier |
| A mirror has all that its lag says, and `promote` starts from it | Held | 12,595 records and the documents matched. The lag was 1.7 s in the median, and 3.6 s at most |
| A dead mirror delays no write; a mirror through a power loss; the way back | Earlier | With the mirror frozen for 70 s, the longest wait was 0.37 s |
| `load --replace` applies each later write once | Held | Both ledgers matched. Writes with conditions are not checked |
| A zone can be lost | Held | Every shard took a write within 1.17 s, reads went on, and health was yellow. Its return with old or empty disks: earlier |
| Overload of writes is refused, and what is refused never lands | Held | 1,105 writes got 429 at once. 2,047 got their 500 after 8 s |
| Overload of searches, and a zone's loss at the peak | Not checked | Others measured [misses](../README.md#limits) |
| Compressed objects give back what was sent | Held | The odd documents, and every run's log on objects. `compressions`: earlier |
| Drains, removals, layouts, feeds, backlogs, service without the metadata, `move-bucket` | Earlier | `changes`, `layouts`, `feeds`, `backlogs`, `outages`, and a move under a pause and a kill |
| Restores, reindexes, erasure, tokens' limits, the Java client, an outside bucket's faults, faults beyond those survived, the brief's size | Not checked | |

Without a fault, `backlogs` once had writes wait 2.4 s, with timely 503s, and then fall back. The metadata was slow in that second too, so the shared disk is suspected. It was not traced.

## The runs that failed

| Run | What happened | Who was wrong |
|---|---|---|
| `power` 1532 at 600e65ad7, with the full load, and all nodes starting at once | 7 answers were late, by up to 0.8 s. The cores were 100% busy, and nodes queued for them 3.5 times as long as they ran. [The last check](check-of-the-write-path-0.7.md) saw the same | The set-up. With a lighter load and starts in turn, five power losses gave 2.02 s at worst, within the recorder's 0.2 s. Both were changed at once, and starts in turn are gentler than a real return of power |
| `roll-upgrade` 1640 at 600e65ad7 | `format=latest` got 200 while a node was old | The tester: both builds had level 4. It passed on level 5 |
| `seats` 1642 at 102607390 | It killed one of three members to remove it, and at once restarted another. The metadata then had no majority for 90 s, although a spare ran. Health asked for an operator's word | The scenario: [that wait](../docs/concepts.md#when-the-cluster-waits) is documented. It now gives that word if health asks for it, and the member left 1.3 s later. A second model read that change, and found the judge as strict |

One run of `cut-writers` was stopped as it began, to make room. The earlier runs were 32 in all, besides that one.

## The judge

`upgrade` had failed on a 500 for a key from before the stop. The product refuses such a key if any token was revoked lately, even one that may only read, and the load revokes one every few seconds. The judge knew nothing of that 500, and the changelog named only half of its cause.
It is now allowed in just that case, and must log nothing. That is the only check that became looser.

The judge did not time the refusals of keyed writes, or the brief's p99, and knew no mirror. Its write to every shard first asked any gateway for a producer, so a frozen one could hide the first 4 s of a fault. All four are mended, and a reviewer tightened two of the changes.
