# A guard that compares

## The problem

The guard rolled back on one bad second, or on a writer's first verdict against the target. So one stall of 2 s undid a sound switch ([hang-860](bugs/hang-860.md)).
Each earlier false alarm had earned an excuse, and one of those hid a target that was really bad ([hang-861](bugs/hang-861.md)).

Speed was the wrong aim. `Fallback` protects writes within a second, and undoes itself. A rollback only ends the plan, so it can wait for evidence.

## The design

Writers report facts (`Evidence`), and `Guard` judges them. Trouble must last, and the source must do clearly better meanwhile.

| Trouble on one writer | Lasts when | Why so long |
|---|---|---|
| A p99 over the limit | 3 periods, with no fast one between | A stall's answers all leave at its end |
| Refused or late writes over the limit | 4 periods | A stall of 2 s can touch 3 |
| Probes that fail or are slow, or a new fallback | 5 periods | No write waits for this verdict |
| No probe is answered | 2.5 s, plus the allowance for hiccups | A probe's limit and its gap |
| Stays in which the target takes next to nothing | 2 in a row | The first may meet a cold path |

Periods are numbered, since a paused writer's last report stays in view. Ten calm seconds clear the counts, so trouble that comes and goes still adds up.

While a target is in trouble, each writer sends trial appends to the source (`SourceTrials`). The source's wait is its slowest trial of 3 s, plus its usual hiccup.
The target's wait must be three times that, since busy cores slow a long path more than a short one. A dead target's wait grows without end, so it loses on any cores.
If the source does no better, the plan waits, and health says so. These constants were reasoned, and not tuned.

## Options

| Option | Outcome |
|---|---|
| Count only the errors that gateways return | Not built. Gateways do not know a write's backend, and Java producers pass none |
| Ignore `DELAYED` | Not built. A client of `_append` does get 503 for it |
| Try the source all the time | Not built. A paused plan would pay for puts for days |
| A failed trial counts as endless | Built first. On full cores the source's trials kept failing at once, and a dead store was not rolled back within 12 s. A trial now goes on until it is answered |
| A stay is in vain if it confirms no write | Built first. A bucket that takes only probes still took one round of writes at each return |
| Delete `Suspicion.isConfirmed`, and the twin of `Traffic` that held the blamed part | Done |
| Delete `EarlierOverload` | Kept. After a back-out the source is idle, so its trials look sound though it was overloaded worse |
| Delete `Meter`'s measure of how long the target held a shard | Kept. Trials pass by the writer's own queues, such as a takeover's, so those would count against the target |

## Cost

Shards leave a bad target exactly as before. The rollback comes later: about 3 s after a target dies, and about 5 s into a brownout, where a bucket's fault took 1 to 2 s.
Where fallback is excluded, writes wait for that too, since a stall and a death cannot be told apart sooner. On real processes, one run for each figure:

| Seconds to the rollback, with fallback excluded | 0.6.0 | Silence counted from the suspicion | From the stall |
|---|---|---|---|
| A dead service | 1.9, 2.9 | 4.8 | 3.2 |
| Dead brokers | 2.3 | | 3.2 |
| Every put takes 2.2 s | 2.8 | 4.7 | 6.2 |

The last row rose, since a target that answers writes no longer counts as silent. No write of it waited longer than before. A verdict after 2.5 s of a stall was tried, and rolled back simulated stalls of 2.1 s.

A write costs nothing more.

## A cold target on full cores

Beside five hogs a core, a cold store's probes took 1.5 to 3 s, and warm brokers took 0.4 s, so the comparison blamed the store. Knocks showed the cause: its allowance for hiccups was at its most, 1 s.
So that allowance now buys time: four times as much for a probe, 25 times before slow probes count, and six times for stays in vain. It buys none where fallback is excluded: that was tried, and writes to a dead target waited 7.8 s.
The factors are fitted to a few runs. A target that stays bad is still rolled back.
