# Why a few slow replicas failed most queries

**Problem.** With a large catalog, 89% of queries failed while two fifths of the indexers' cores were idle. That run was not repeated. These causes
come from reading the code, and the last two were then seen in a simulation of the new design.

- A search needed all 60 sets of replicas, so the slowest set decided, and the others worked for nothing or stood idle.
- A replica was chosen at random, whatever its queue.
- A replica that fell behind with indexing rested half of its lanes, and so queued more.
- A search waited 2 s before it was refused, and was then sent to the other replica, again and again for 10 s.
- Hedges doubled the load of replicas that were slow because they were busy.

**Method.** `SearchTier` runs the real clients and queues in simulated time: 4 partitions of 6 replicas, 6 gateways, and room for 1,500 searches a second.

| Design, at three times that load | Answered within a second, for each second of a steady overload |
|---|---|
| Gateways refuse by the reported backlog, and refusals are retried (5e576524) | 980 to 1,730, after two seconds with almost none. At ten times the load the simulation ran out of memory |
| Also refusals that end a search, and no hedge to a busy replica | 270 to 770 |
| Also each request counts against news that has faded (kept) | **1,440 to 1,510**, with a p99 of 160 ms. The same at ten times the load |

The second row was a surprise. A gateway forgot the backlog of a replica that it avoided, took it for idle, and admitted everything until its first answer came, 1.5 s later.
The first second or two of a sudden overload still lose up to a second's work.

A limit on each gateway's searches in flight was not built: at full size a gateway has about one, so the limit would be too coarse. [It has since replaced this design](search-window.md).

**A gateway's own loop.** Refusing a share that follows the lateness of its timers swung between long turns and idleness, and served 75% of what it could. Refusing
whatever comes after a turn's first 50 ms serves 91%, and no read or refusal takes over 91 ms.

**Costly searches.** A search cannot be interrupted, so a fair queue alone lets one token fill every lane. With lanes of its own, a flood of searches that cost 30 times as much left the others'
p99 at 38 ms, from 39. Linux compares the niceness of threads only within a session, where it groups by session, so those lanes are also few.

**Faults.** `search-faults.json` at 2,000 queries a second, once, with a load average of about 60 on 32 cores, at 2321e674: no query failed. The worst second's p99 was 70 ms
with no fault, 58 with an indexer frozen and 95 with a zone's indexers frozen, but 3,510 after an indexer was killed and came back empty. The replica was expected to be the cause. A trace showed that
its gateway was: it answered probes, and took seconds for reads. So the Java client now avoids a node with many unanswered reads, and repeats a slow one. With that (a3ca1610), on a quieter
machine, the four figures were 22, 28, 94 and 60 ms.

**On real processes**, once each, at a3ca1610 and on a machine with a load average of 40 to 90:

| Scenario | Result |
|---|---|
| `search-overload.json`, at 6,000 searches a second | 3,300 were served each second, and the p99 of a refusal was 9 ms. Text showed within 564 ms, and a new price within 127, which misses the check of 100. The best goodput was not measured, and the file now offers 10,000 |
| `search-flood.json` | Nothing failed, but the others' p99 rose from 25 to 86 ms, which misses the aim of doubling at most. Acknowledgements of writes slowed as much, so the flood's 24 lanes had filled the machine. They were then halved, and that is not measured |

Each of these was taken out, and a test then failed: the gateway's refusals, queues by token, the choice by zone, the check of a fetched source, the gap between reads of the metadata, and
the client's hedge for a stalled node.
