# hang-203: a switch to sound but slow objects does not converge

**Fixed. Found by** a model, on real processes with full cores, where a switch had not settled after 90 s. Others saw a plain `switch` rolled back, and health yellow for two minutes after a fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Shards go to the brokers and back again and again | `Fallback` left after one stall of 0.4 s, even where such stalls were usual | `Jitter` measures by how much knocks come late. Twice the second worst hiccup of the last minute is added to the limits, up to 1 s | `aSwitchToABusyServiceConverges`, `aGuardedSwitchOnFullCoresFinishesAndStays` |
| Shards never return, and health stays yellow | A probe had half the time that a write had, on a clock that counted the writer's own pauses. One failure, however short, began the probation again | One limit, and the clock that stands still. A probe that fails is repeated until that limit | `aBucketThatWasFastEnoughToStayOnIsFastEnoughToReturnTo`, `shardsReturnSoonAfterAnOutageOnFullCores` |
| "objects stopped answering" rolls a switch back | The guard heeded every verdict at once | If knocks were late too, it heeds one only after 2 s with no probe in time (`Suspicion`). The soak waits meanwhile | `aGuardedSwitchOnFullCoresFinishesAndStays` |
| Writes that expired in a stalled writer roll it back | Every wait and refusal counted against the backend | `Meter` also measures how long the backend kept a shard waiting, and the guard gets only what that explains | `theGuardDoesNotBlameTheTargetForWritesThatWaitedInTheirWriter` |
| The guard undoes a back-out under overload | Refusals that began before the order counted against its target | `EarlierOverload` leaves them out, unless the target takes under half as many writes | `theGuardDoesNotUndoABackOutUnderOverload` |
| A switch to brokers that all take 0.4 s never cuts | `Outbox` gave up a silent broker if another had answered since. The last of the three to answer the write before counted, so the other two were given up in every lead-in | The other must not be keeping writes waiting too | `aSwitchToBrokersThatAreAllSlowAlikeConverges` |
| A repeated order changes nothing | `SwitchEndpoint` stored nothing for a paced order that was under way | It stores a step, `REPEAT`, on which writers drop their verdicts. No wave is released, and no pause ends | `aRepeatedOrderBringsBackTheShardsThatHaveFallenBack` |

The tests are in `SlowNodesTest` and `CrowdedSwitchTest`. The others there show that a dead store and a slow link are still left within a second, and that the guard still trips.

**Real processes,** on five cores that builds and tests shared, so that nodes queued four times as long as they ran:

| Run | Before | After |
|---|---|---|
| `outages 31002`, `backlogs 54` | Both passed, so the first failures were not reproduced | Both passed |
| Two guarded switches to objects, whose services are paused for 0.7 s in every 1.5 s | Both rolled back: "objects stopped answering" | None of four for that reason. But three were rolled back, as 1.3 to 8% of a second's writes were refused. Those waits were not traced |

On three such cores, with an early form of the fix, every switch of `outages 31002` settled within 3 s. That run failed for late answers and refused searches. The 132 s without a write in `backlogs 54` was never seen again, and is not explained.

**Cost.** For a minute after two hiccups of a writer or of a backend's servers, a backend that really dies is left after up to 1.6 s, not 0.6. A bucket's own faults, a slow link and outages of over 2 s earn no such time.
When a target's servers fall silent, the rollback comes 2 s after the fallback, or up to 3 s on full cores. A writer may report six more figures for a backend, and the metadata's log has a new step.

**What failed.** One limit and nothing else: half the probes of a brownout are in time, so shards returned to one in two of six runs. A probe near the limit now passes only if few were lately over it.

A limit of up to 2 s let writes be refused before their shard left. And added to the limit that usual waits earn, it grew during the very stall that it timed. The larger of the two now counts.

**Considered.** Raising the limit whenever a backend that was left answers again. A bucket that takes probes and no data would then cost a longer wait at each return.

**Wrong guess.** That a writer's own queue makes it leave a backend. With only the writer slowed or starved, it never did, since its clock stands still. It does mislead the probes and the guard.

**A changed test.** `theProbesOfASlowStoreDoNotPileUpBesideAnIdleShard` needs a store that shards do not return to, and used puts of 400 to 450 ms, which pinned this bug. They now take 560 to 610 ms. Its assertions are the same.

Its rests, [hang-860](hang-860.md) and [hang-861](hang-861.md), were ended by [a guard that compares](../guard-that-compares.md).
