# A window of searches

**Problem.** `query-overload.json` got 47 to 56% of its best goodput on 12 cores, with no refusal, and searches waited a second. On 32 cores its 2,400 a second were no overload at all.

**Method.** The scenario now finds its own load, with `times_best`: it climbs to 1.1 times the best second so far, and then offers three times. A query that the generator cannot send counts as a refusal that never came.
The runs are single ones, on 16 cores of a machine whose other 16 were overloaded, and one second's goodput varies by a fifth. Other work on searches landed between the rows.

| | Goodput, of the best | Refusals' p99 by second, ms |
|---|---|---|
| The client's first two changes below. A profiler took much of the CPU | 53% of 2,320 | Mostly infinite |
| Also the window, and fewer timers in the client | 88% of 3,100 | 84 to infinite |
| The same, with the window's final rule for cutting its limit | 76% of 3,890 | 118 to infinite |
| All that follows | 79% of 3,010 | 49 to 163, and 91 in all |
| The same, with a young generation from 256 MiB (not kept) | 81% of 3,310 | 35 to 163, and 106 in all |
| All that follows, again | 3% of 3,150 | Mostly infinite |

The last run collapsed at about the time when other work was let onto its cores. The nodes then stood nearly idle while the generator stayed busy, until the overload ended. So the client may have a part in it, which was not looked into.

## Causes

- **The queue stood in the Java client.** It allowed 64 requests to each of four nodes. By arithmetic those make just under the 50 ms of backlog that indexers call an overload. The bound now rises while calls outrun answers, so a burst or a stall still opens few connections.
  Its first form rose once for each batch of answers, and left up to 460 waiting.
- **The client sent each refused read to three nodes.** Retries now have a budget, which those that help pay back.
- **Refusing a share swung.** The share followed news that was a queue's length old, so successive seconds served 2,584, 785, 2,330 and 515. The simulated tier had not shown this.
  A limit on the searches under way needs no timely news, since each one that ends admits the next. It [had been rejected](search-overload.md) as too coarse; a fraction of a place is now a chance.
- **Hedges fed a slowness.** In the simulated tier, one slow second of all replicas made 2.3 times the requests for three seconds, and a p99 of 3.0 s. With no hedge to a replica that is as slow, it is 1.4 times and 2.1 s.
- **An indexer stood still for a quarter of the time,** in pauses of 20 to 50 ms. Half of each was the wait for search workers of low priority to get a core and stop. Every indexer of a local cluster had workers for the whole machine.

These settings took turns within two runs. Each cell is the median of four to six seconds' p99 of refusals, in ms, with a backlog of 50 ms and of 20 as the aim.

| Background workers' niceness | 24 of them, a young generation from 96 MiB | 12, and from 512 MiB |
|---|---|---|
| 10 (kept) | 106; 137 | 66; 61 |
| 5 | 99; 117 | 50; 54 |
| 1 | 117; 120 | 94; 108 |

A niceness of 5 may be better, but its cost to other tokens was not measured.

**Still slow:** a cluster's first overload, while its code is being compiled, has three seconds in which refusals take 1 to 3.5 s.

## What failed

- Two wrong guesses at the doubled work: that shunning swamped the other replicas, and that overdue hedges did. Ending either changed nothing.
- A first limit of what was under way, divided by the backlog, and then only small steps. After a cold start it took 4 s to drain the queues.
- **Short time slices for event loops,** by `sched_setattr`. At 30,000 writes and 750 queries a second, threads waited for a core about 1.5 times as long as they ran, while three cores of 16 idled. In turns of 4 s, the median second's query p99 was 110 ms as usual,
  147 with slices of 0.4 ms for the loops, and 149 with long ones for merges and compilers too.

## Work that does not grow with the load

Profiles of halves of `many-indexers.json` and `storefront-half.json` were flat but for these. Only the last row was timed alone.

| Found, in cores | Changed |
|---|---|
| Twelve indexers' gateways took 0.85, mostly for a few hundred reads of the log a second, on cold code | A Java consumer at the tail asks writers |
| Two timers for each query took 0.6 of the generator's 2.5, in an overload | One timer for each node. Those threads now take about 0.1 |
| The generator's collector took 0.7 to 1.0, much of it scanning old objects | Its model overwrites documents in place, and forgets a batch once that is acknowledged |
| Drawing words took 0.25 | They are drawn in batches: 11 µs a document in place of 15, for the same documents |
