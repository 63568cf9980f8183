# hang-13: waits pass their promise

**Fixed,** as far as it could be reproduced. The cold node's wait below is not explained, and a zone's loss at a real peak has not been timed since. Found by the tester (a model) that read the project's own records: [waits under faults](../waits-under-faults.md) and [a reading of failover](../readings/failover.md).

| Fault | Longest wait seen | Cause and fix |
|---|---|---|
| A zone is cut off | 5.5 s | **One cause is fixed.** Many silent nodes look like load, and then get 2.5 s. A lost zone was left out of that count only if every node in it was silent, and in that run the store still reached all. Three quarters now do. The simulator showed 2.6 s with one node heard; the rest of the 5.5 s is not explained |
| Appends are lost while knocks pass | 4 s | **Fixed.** See below |
| A cold node's `_append` | 2.85 s | Seen once, at a load of 70 to 90 on 32 cores, from a process that sent nothing at all for 1.6 s. No cause in the code is known, and no new attempt was made |
| A writer freezes within 5 s of joining | 2.5 s | **Fixed.** `FailureDetector` gave every new node that long. A writer that owns shards now gets 0.7 s, if another has settled |
| Only the metadata members can call a writer | 3 s | **Fixed.** Its witnesses waited 2.5 s, in case it was only paused. They now wait 0.8 s (with 1.2 s, a write took 2.25 s on busy cores), and the leader leaves out a writer that it saw stall |
| A writer is cut off from both backends, in a switch to objects | 1.3 s | The verdict takes about 550 ms, and the heir then began on the cold store. It now begins on the brokers, and moves after a lead-in. In 16 simulated cuts the longest wait fell from 506–686 ms to 448–563 |

An earlier trial of that last change was dropped after two runs on a busy machine. On four busy cores it still takes 1.2 to 1.4 s; the run that was traced lost the time in the commit, the seal and the reads alike.

| Real processes on idle cores | Longest wait, ms | Limit |
|---|---|---|
| `worst-day.json`, the cut-off writer, before | 1,137 and 1,310 | 1,000 |
| The same after, in one run that passed every check | 775 | 1,000 |
| One node of each role is cut off in mid-switch at 30,000 writes a second, twice, after | 762 and 798 | 2,000 |
| A frozen writer, seals held for 3 s, a lagging consumer and no coordinator, at 50,000 writes a second, before | 3,973 | 5,000 |

On busy cores the zone's cut has cost up to 2.8 s, and once 12 s, during which reads of the metadata timed out. That run was not traced.

A slow store is also left and rejoined again and again. One cause is mended: early second copies used up the credit, and left none for a batch that was really late (`Hedging.spend`).
`StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` bounced in 7 of 60 seeds before and in none after; real stores were not tried. Slow metadata members pass the lead round.

## What the cut-off writer's second consists of

Later runs of `worst-day.json` on an idle machine gave 884, 989 and 1,089 ms. The simulator, in which work takes no time, gives these parts, in ms. It had 32 shards, 4 writers and S3's latency.

| Step | Cut up to 100 ms after the order (24 runs) | Cut 450 or 600 ms after it, with the shards on objects (8 runs) |
|---|---|---|
| The verdict: 400 ms of silence, the writer's tick of 50, its heartbeat of 100 and the leader's tick of 25 | 454–568 | 562–677, since confirmations of earlier puts count as contact |
| Seal, three reads in turn, and the link | 7–16 | 158–263 |
| The client asks for routes every 20 ms, resends, and the first append is confirmed | 2–16 | 96–231 |
| The longest wait | 457–583 | 803–1,057 |

No step waits for an answer that is already known. The scenario cuts 100 ms after its order, so either its fault lands later than that, or about 400 ms go to work on cold code. No real run was traced to tell which.
Two small waits remain possible. A client that learns of the move before the heir does is refused, and backs off once. And a takeover's read of an ended segment counts as bulk, so a busy service can put it off by 50 ms at a time.

## Lost appends

The shard moved after 3 s without a release, and only to an heir whose figures showed writes. Those are up to 2 s old, so a shorter limit would have moved shards onto a backend that had just died; and an idle heir never qualified.

- A writer reports a shard after 1.1 s if its backend confirms nothing at all. A queue still gets 3 s.
- The leader has the heir try an append (`AppendTries`). A slow one counts only after a long wait, and none within 5 s of a failure, so that neither a brownout nor the end of an outage moves shards.
- The writer that lost its shards used to pass its probes by knocks alone, and got shards back whose takeovers then hung. It now probes with an append to a dead segment, and is unfit until one is answered. A takeover that hangs so moves too.
  A new tester found writers unfit that worked, on a target that was excluded as a fallback (`writersStayFitOnABackendThatIsExcludedAsAFallback`).

**Wrong guess.** That the simulator's zone cuts were easier because clients and the bucket were cut off too. With both connected and the leader inside, no write of 72 cuts waited over 0.81 s.

**Tests.** In `AvailabilityTest`, `aWriterThatFreezesJustAfterJoiningLosesItsShardsWithinASecond`, `aWriterThatOnlyTheMetadataCanCallLosesItsShards`, `aWriterWhoseAppendsAloneAreLostLosesItsShardsInTime` and those after it.
In `StallTest`, `aZoneThatLeavesButForOneNodeCostsNoMore` and `aWritersHeirsBeginOnTheBrokersWhileTheStoreIsCold`.

**Cost.** A restarted writer that stalls for 0.7 s while it warms up loses its shards, and gets them back after its probation. Of writers that all start together, each still gets 2.5 s.
Health turns red after 1.1 s without a confirmation, not 3. A shard that is taken over in a switch to objects arrives up to 0.8 s later. Load that starves three quarters of one zone moves its shards sooner.

**The last case.** If appends were lost, only objects could be used, and no other writer owned a shard, the shard stayed. An heir with no segment to spare cannot show that the bucket takes writes.
`aWriterWhoseAppendsAreLostYieldsToAnHeirWithNoShardWhenOnlyObjectsMayBeUsed` failed.

One fix was built and dropped: count the heir's empty trial once every service has been ready for 5 s. It passed that test, and moved nothing while the bucket refused or held all puts, or was at its quota.
But with two services, and a bucket that refused only data, the shard changed writers four times in a minute: a service is ready again once its one-byte probe is stored.
The leader now asks both for an empty trial (`DryAppend`), and moves the shard if only the owner's fails. `aBucketThatTakesNoDataMovesNoShardToSuchAnHeir` has the cases in which it must not.

## A cut between busy nodes

Before the fixes below, the simulator showed the long waits once work takes time. Six shards lie in three zones, with S3's latency, and one zone is cut off. Each cell has two seeds' longest waits, in ms.

| Work costs, as a multiple of the usual | The busiest node, on objects | On objects, with no cut | On objects | On brokers |
|---|---|---|---|---|
| 0 | Idle | 213, 188 | 586, 720 | 743, 716 |
| 30 | 37% | 229, 237 | 2,068, 2,409 | 745, 770 |
| 50 | 62% | 301, 255 | 2,548, 2,504 | 780, 817 |
| 80 | 96% | 487, 459 | 5,452, 4,277 | 910, 902 |

Searches with `max_staleness=0` got 503 meanwhile, and again for a moment 3 s after the cut healed. So they did if only the link between two zones was cut.

| Cause | Fix | Test in `SlowNodesTest` |
|---|---|---|
| To seal for a service that is gone, its heir asked for the 128 objects below the watermark, most of them deleted | It starts where the watermark's spans stop accounting for them. It still searches further if it then lacks a block | `aCutZoneHoldsUpNoWriteForTwoSeconds` |
| It sent those GETs in one turn of its loop. So it fell silent, and the next service began the same search | `BucketQueue` starts four requests in a turn | The same |
| Cleanup made the same search while the takeover read | It leaves an incarnation alone for 3 s after its fence | None of its own; seed 4 fell from 2.2 s to 1.7 |
| A handover, or the balancer, gave a shard to a writer that could not reach its service. That cost a fence, and 2.8 s | Both avoid such a writer. If the leader learns of it too late, the takeover moves on at once | `aCutLinkBetweenZonesHoldsUpNoWriteForTwoSeconds` |
| A search with `max_staleness` gave up at once if a shard was changing writers, even for balance | `Staleness` asks again, for up to 2 s | `freshSearchesGoOnFromTwoSecondsAfterALinkBetweenZonesIsCut` |

**Cost.** A search that must be refused for a shard with no writer gets its 503 up to 2 s later. A writer that misses one service gets none of that service's shards for balance.

**The last case.** At 50 times the usual costs, eight seeds of a cut zone give 0.9 to 1.7 s, but for seed 6, which gives 2.1 s (`aCutZoneWhoseHeirIsBusiestHoldsUpNoWriteForTwoSeconds`).
Later changes moved the events, and seed 6 passed with nothing fixed: of 48 seeds, five gave 2.05 to 2.15 s. So the test now runs 64.
In seed 6 the service that seals also gets most of the lost zone's shards, and its loop is full. It still needs 32 GETs to show that no later object exists, and about 40 to load and read the rest.
Preferring the right heir alone did not mend the cut link, since a writer's report of whom it misses can arrive after the handover.

Following other zones' objects then added to that loop's work, and 4 of 12 seeds took 2.2 to 2.5 s. A trace showed about 140 calls to the bucket during the seal, of which it needed 60.
So for 3 s after a fence, the service follows nothing, and begins no pack, sweep or spare copy. Those 12 seeds fell by 0.2 to 0.7 s, and the longest wait of all 64 is 1.95 s. That margin is thin.

It failed again, at 2.02 s, when an unrelated commit at a cluster's start moved the events. In all four of the slowest seeds, a sweep that had begun before the fence listed the dead service's objects too, and loaded a dozen of them a second time, ahead of the seal's last gets.
Such a listing now waits for the seal before it loads anything. With the events otherwise the same, the longest wait fell to 1.82 s, and most of the 64 seeds did not change. The seal still needs about 50 gets, at four in a turn of a full loop.

**Not reproduced.** Ordinary searches that fail for 15 to 30 s around a zone's loss. In about 70 cuts, pauses and kills none failed, but on a node in its first second after a restart.
Whether the 5.5 s on real machines had these causes is not known.
