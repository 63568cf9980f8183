# Full copies, and queues that pass

**Problem.** At [full size](where-the-time-goes.md) a tenth of the queries failed while 109 of 384 indexer cores idled, and even a full copy left 1.1 of its 8 cores idle.

**The limit.** A search needs every partition, so the rate is what the weakest partition's copies can do on all the cores that their other threads leave. No routing gives it another partition's idle cores.

## Workers take their own next search

A worker slept after each search, until the loop had seen its result and handed it the next. Now the queues are under a lock, and a worker that ends takes the next one at once. The fifth worker for four cores, which made up for the wait, is gone.

The real pool and loop, alone on 7 quiet cores, with 200 searches always under way. A search computes for 0.75 ms on average, and costs the loop 0.05. Two threads of ordinary priority take 0.45 of a core each, as applying and a tunnel do, and other work takes a fifth of the loop.

| Runs in turn | Searches a second | Cores used | The loop's lateness, p50; p99, ms |
|---|---|---|---|
| The loop hands them out, 8 workers | 5,814, 5,672, 5,567 | 5.9 | 0.1; 1.0 to 1.6 |
| **They take their own, 7 workers** | **7,130, 7,123, 7,279** | 7.0 | 0.1 to 0.9; 6 to 23 |
| The same, 8 workers | 7,203, 7,118, 7,008 | 7.0 | 1.2 to 3.5; 23 to 28 |
| The same, 6 workers | 7,546, 7,744 | 7.0 | 6 to 7; 25 |
| 7 workers at a niceness of 10, 15 or 19 in place of 6 | 6,919 to 7,372 | 7.0 | 0.0 to 0.4; 21 to 26 |

The first row idles as the full size did. **A full copy now searches a quarter more, and its loop is later.** With no core idle, two ordinary threads may share one for a while, whatever the workers' weight.
Leaving a core without a worker made that worse, probably since the kernel gathers all ordinary threads there. It costs a full copy's gets and prices up to 20 ms, and a copy with room nothing.
`SCHED_IDLE` would let the kernel treat a worker's core as free. It was not tried, since compilers and neighbouring processes could then starve searches altogether.

## Routing is not the cause

The real client and pool ran in the simulator: 8 partitions of 3 copies with 2 workers each, 12 gateways, round trips of 8 ms, and searches of 1.1 ms on hosts from 0.55 to 1.15 times as fast. Loads are shares of the weakest partition's capacity. A figure is one seed, over 10 s.

| Load, before any change | Failed | Served, of the capacity | That partition's tasks for each answer | Messages across zones |
|---|---|---|---|---|
| 80% | None | 80% | 1.02 | 20% |
| 95% | None | 94% | 1.02 | 35% |
| 115% | 13% | 100% | 1.00 | 44% |
| 300% | 67% | 100% | 1.00 | 45% |

**It was a wrong guess that uneven copies are filled unevenly, or that hedges waste much.** So the score, the hedges and the window are unchanged. The model has no drafts.

## A passing queue

Two rules turned a passing queue into failures.

- **A queue held 256 searches for each worker.** That is 4 s of the tests' searches, but 0.2 to 0.3 s of real ones. One search more was refused, which gateways take for an overload at once. It now holds 4,096, so the bounds on waits and on memory come first.
- **Half a second of backlog was an overload, whatever its cause,** and a slow spell's pace was projected onto all that waited.

A queue now knows the highest rate that it has lately served without a backlog. If the waiting searches came no more than 1.5 times as fast, the copy has paused or slowed, and that mostly passes.
Such a queue stands only once a search has really waited 1.1 s, or after four times the usual wait times duration. A surge is judged as before, and so is a queue within 10 s of an overload. No message has changed.

| In that model, at 70% | Failed, before | After | p99, before; after, ms |
|---|---|---|---|
| All copies at half speed for 2 s | 4.9% | **None** | 524; 604 |
| One partition at a fifth for 1 s | 6.2% | **None** | 703; 750 |
| One partition pauses for 1 s | 6.7% | **None** | 992; 995 |
| Hosts that pause and lose a third, at 78% for 16 s | 4.0% | 2.5% | 377; 738 |
| One partition at half speed for good | 28% | 28% | **468; 1,565** |
| A surge to 300% | 67% | 66% | 438; 553 |
| Two of a partition's copies lag for 1.5 s, at 60% | 10% | 11% | 370; 404 |

**The cost** is in the fifth row. A slowness that lasts looks like one that passes, so for about 2 s its searches wait for over a second before any is refused.

**Still failing:** a copy that gets the load of two others sees a surge. A lagging copy could take the searches that an overloaded one refuses, but that trades fresh answers for them, and was not built.

### At the gateway

In a second run at full size, every generator's first failure was a gateway's own refusal. In the first four seconds of queries, and again at the switch, compilers took a third of the writers' cores, and four late turns in a row were an overload.
Four late turns now only tell clients to go elsewhere. Reads are refused once such a queue has lasted 4 s in all, or at once with over 256 reads in hand. It takes 16 s without one to earn that time back.
In `ReadAdmissionTest`'s model, two seconds of slow code now refuse nothing. It has not been timed alone on real processes. Writes that come by HTTP wait behind the same long turns.

Those loops were 60% busy and waited 20% for a core, in the steady phase. About 6% of their Java samples looked replicas up in the metadata's sorted maps, or sorted replicas that were all trusted.
A replica is now looked up once for each state. With 146 members and 12 partitions of 4, choosing and admitting take 2.9 and 5.7 µs a search in place of 9.1 and 14.3, on shared cores with warm caches.

## True overload, on real processes

`query-overload.json`, and steps on its cluster. All nodes and the generator shared 14 cores, whose host stole up to a tenth at times. A row is one run, and the later builds have other changes of the same day.

| Build | Load, a second | Goodput, once settled | Refusals' p99, ms | The first seconds |
|---|---|---|---|---|
| Before | The scenario: 11,000 | 2,970, or 82% of its best | 156 | |
| After | The scenario: 21,000 | 4,350, or **70%** of its best | **959** | At 1.1 times the best, 7 s with waits of up to 2 s |
| Before | From 1,800 to 10,900 | 2,500 to 3,600 | 130 to 240 | Three with a goodput of 380 to 1,400 |
| After | The same | 3,200 to 3,800 | **380 to 790** | One with 850 |
| Before | From 3,900, which it was refusing already, to 10,900 | 2,400 to 3,800 | 70 to 170 | No dip |
| After, with all patience turned off | The same | 2,000 to 3,100 | 210 to 550 | One with 550 |
| After, with the gateway's first patience | The same, which it had served | 4,600 to 5,600 | 110 to 280 | **Eight with under 1,300** |
| After, with the bound of 256 reads, and a surge from 1.25 times | The same | 4,300 to 6,000 | 160 to 330 | **Five with under 1,000** |

On 32 cores the scenario then ran twice with each build, in turn. The generator ran late in all four, and out of descriptors in the first. **These do not show the newer build to be worse.**

| | `a9a11ced` | `c388aa28` |
|---|---|---|
| Best goodput a second; its share in the overload, % | 15,000, 12,000; 10, 55 | 11,600, 11,800; 59, 60 |
| Acknowledgements' p99, ms | 1,330, 511 | 53, 184 |
| Until a price shows, p99, s | 7.3, 9.7 | 8.1, 9.2 |

- **A steep first overload collapses for some seconds, before and after.** The Java client stops counting requests that a live node has left unanswered for 250 ms, so its connections are then unbounded. In the last two rows the generator ran out of descriptors.
  The gateway's patience at first ended only at a turn of a second, which probably made that longer. Bounding those connections was not tried.
- **Refusals are slower on shared cores,** also with no patience. The likely cause is that workers no longer leave cores idle for the gateways' loops and the generator. It was not isolated.
- Calling 1.25 times the usual rate a surge refused searches in a slow spell, and was left out.

## What sets the queries' p99 on one machine

`storefront-half.json` at 45%, with three indexers on 14 cores, had a p99 of 78 ms before the changes to the pool and 91 after, in one run each. **They gain nothing there, since no copy is full.** Most seconds have 15 to 40, and gets are as slow as searches.

- **The two seconds after the first switch.** Compilers take 3 cores in place of 0.4. Every loop then runs for 25 to 35% of its time, and waits for a core for 55 to 80%.
- **The first second.** On one thread and 625,000 products, the first 150 searches take 2.0 core-seconds, 0.75 with compiled code and empty caches, and 0.09 later. Uncompiled code costs about 2.5 over the first 3,000.
  Of the loading, numbering facets' terms is 18%, postings 12, flat postings 10 and columns 8. No part is large, and loading ahead needs to know what will be searched, so it was left.
- **Probably the members' syncs, when the disk is slow.** Every get and search needs a linearizable read. Members answer it on the loop that also syncs Raft's log, for every commit, and all of them do so at once.
  In a small cluster with no switch, those loops were in a sync for 0.3 to 0.6% of their time, and no loop or worker of an indexer or gateway waited for a file. A sync a hundred times as slow would stop reads for half of the time. That was not sampled in a burst of the disk.
  The cure is to confirm reads on the members' [side loop](side-loop.md), from a published term and version. It changes consensus, and is not built.
