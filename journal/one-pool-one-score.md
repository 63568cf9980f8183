# One pool, one score and one admission

**Problem.** At 70% of its capacity, on hosts that stall now and then, the search tier refused 7 to 10% of the searches while a tenth of its cores idled ([hang-202](bugs/hang-202.md)). Four loops fought:

- Routing ignored a backlog under 25 ms, and overflow workers hid the rest, so a queue showed late.
- Admission left out a copy that was silent for 50 ms, or had lost two races. One partition then limited every search.
- An overloaded token ran at low priority, below inverting and merging, which kept its queue standing ([hang-661](bugs/hang-661.md)).
- A hedge's loser ran all the same.

**The choice.**

| Part | Now | Deleted |
|---|---|---|
| Pool | A worker for each core. It, inverting and merging get a quarter of the weight of the loops and of applying | Overflow workers, lowering an overloaded token, and the rule for starved ones |
| Score | Reported wait, lateness beyond twice the usual time, and own open requests. Another zone costs 2 ms and half a usual answer | Three thresholds, and shunning for lost races |
| Cancelling | The winner's gateway takes back the other requests, if they still wait | |
| Admission | The window closes once every copy in service reports a standing queue. A queue stands once wait times duration passes 0.6 s², so 200 ms may last 3 s | The fixed half second, and the report of being cold |

Open requests count in full only where something already waits. An earlier prototype always counted them, and half of the latency, and so sent 54% of its messages across zones.

## Measured

The real client and workers in the simulator: 13 partitions of 6 copies, with 6 shared cores each, and searches of 8 ms. Unsteady hosts lose a third of their CPU a fifth of the time, and pause for 20 to 100 ms. Each figure is one seed.
The model has no collector, log or cost of a message.

| Load | Before | After |
|---|---|---|
| 70%, unsteady: failed, % | 9.9, 6.7, 7.9 | 0, 0, 0 |
| The same: p99, ms | 692, 617, 601 | 176, 184, 143 |
| The same: messages across zones, % | 17, 18, 17 | 21, 19, 20 |
| 60%, calm: p99; across zones | 45 ms; 2% | 41 ms; 3% |
| 60%, a zone goes and returns: failed; p99 | 0.09%; 324 ms | 0; 120 ms |
| 65%, all hosts at half speed for 2 s: failed | 5.0% | 2.4% |
| 300%: goodput; p99; across zones | 92%; 339 ms; 23% | 100%; 163 ms; **42%** |

The unsteady rows and the zone's had a quarter of a usual answer as the zone's price. With half, which is kept, the first seed gave 144 ms and 17%.

| By itself, on the unsteady hosts | Gain |
|---|---|
| The prototype's score alone | 2.5% failed |
| Its pool alone | 6.4% failed |
| Cancelling | p99 from 246 and 231 ms to 176 and 184 |

After a slow second of all copies, a search used to run 1.3 to 1.6 tasks for each partition. It now runs 1.04, but sends 1.2 to 1.9 requests, and a cancellation for most of the extra ones.

## A test that passed by its seed

`unsteadyHostsFailNoSearchWhileOthersHaveRoom` failed after [hang-1311](bugs/hang-1311.md)'s fix. Run with 14 seeds, the code before that fix refused searches in 10 of them. Its hosts are 89% full on average, so a partition is now and then over its capacity for a second or two.

| | Seeds with refusals | Refused | Worst p99, ms |
|---|---|---|---|
| Before | 10 | 3.0% | 560 |
| With fewer vain hedges | 6 | 1.7% | 557 |
| And a queue stands at 0.4 s², not 0.2 | 5 | 1.3% | 680 |
| **At 0.6 s²** | 3 | 0.8% | 885 |
| At 1 s² | 1 | 0.4% | 947 |

With the rule for hedges as it ended, 3 seeds refused 0.7%. A steep overload is found as soon as before, since a wait of half a second counts at once. A mild one now keeps searches waiting for longer before any is refused.

A gateway's own overload was prolonged by any one turn of 20 ms, so a collector or a shared core could keep it going at 60% of its loop. It now takes two in a row (`ReadAdmissionTest.hiccupsDoNotKeepAnOverloadGoing`).

## The pool's weight

**It was a wrong guess that the pool could run at ordinary priority.** The simulator has no applying to starve. On real, full cores, the pool took the time of the loops that refuse and of the thread that applies prices.
Lowering only searches had put them below inverting and merging. Now all three are lowered alike, at all times.

Real processes on three cores that also ran the generator: two indexers, 80,000 products and 150 writes a second. Searches rose from 110 to 600 a second. A row is one run.

| | Goodput | Refusals' p99, ms | Acknowledgements' p99, before and in it | A price's p99 in it |
|---|---|---|---|---|
| Before | 265 | 1,080 | 37, 126 | 1,759 |
| | 76 | Some never came | 126, 263 | 16,671 |
| One pool at ordinary priority | 280 | 436 | 131, 132 | 1,289 |
| **One pool at a quarter** | 364 | 158 | 40, 59 | 405 |
| | 289 | 184 | 52, 89 | 905 |

With cold indexers and a step from 25 to 900 a second, the pool at ordinary priority served 64 a second and the old workers 181. All but the runs of "before" also have other changes of the same day.

## Tested

A tester, a model, paused a copy under a flood, and killed a zone in mid-switch, on real processes and three starved cores. No answer was wrong, and no query failed while they were away; in the zone's run 6% were refused, in an overload before the kill.
Counting messages again showed [hang-1311](bugs/hang-1311.md).

## Not built

- **Slots for inverting and merging.** A merge holds its slot for seconds and cannot be interrupted, so searches would wait behind it for longer than the kernel makes them. Delaying a job saves none of its work: only [pacing the feeds](feed-credit.md) does.
- **Deleting `FanOut`, `ReadShare` and `EarlierOverload`,** as was planned. Nothing has replaced them. The first hedges [by the median of a search's partitions](one-round.md), long before the score sees a delay. The second now [fills one gateway before the next](gateway-cost.md), which the planned rule of the fewest open requests would undo. The third is [still needed by the guard](guard-that-compares.md).
  Two were later switched off, to be sure. Without `FanOut`'s hurry, a cheap search waited 27 ms for a frozen replica, where `StragglersTest` allows 15. Without `EarlierOverload`, a back-out under overload never finished (`CrowdedSwitchTest`). `ReadShare` is in the HTTP client, which the simulator does not run, and nothing else there chooses a gateway for a read.
- **Deadlines in searches.** A queue already drops what has waited 2 s, and cancelling covers the rest.
- **Shedding by random priority** in place of the window reached 84% of the best goodput.
