# The JVMs' defaults: collector, compilers and warm-up

**Problem.** In [a quarter of the storefront](storefront-quarter.md), every kind of query was slow while cores were idle on average, and the optimising compiler still took 2.3 cores a minute in.

**How we knew.** `bench --seconds` and sampling profiles of all 25 processes, on 16 cores of a machine whose other 16 were busy. At 25,000 writes and 625 queries a second the cluster took 13.2 cores, and at twice that 15.6. So most of the CPU did not grow with the load.
No node's loop was over a quarter busy. In the second after a switch, the compilers took about 7 cores, and the threads of a request waited behind them at each hop. Four fifths of the compiling was of methods not compiled before.

## The collector

On these virtual machines a random read of 2 GB costs 620 to 650 ns on pages of 4 KiB, and 315 on huge ones. ZGC's heap is shared memory, which Linux by default gives no huge pages. The first touch of a page costs 1 to 2.4 s a GB, and once took 91 ms.

One copy of a partition (`PartitionBench`, 625,000 products), side by side on four cores each, one run:

| µs | ZGC | Generational Shenandoah | G1 |
|---|---|---|---|
| Apply a write | 15.7 | 12.5 | 10.9 |
| A search | 670 | 555 | 518 |
| Invert a text | 85 | 82 | 75 |

G1's price is its pauses. With a young generation of at least 320 MiB an indexer's were 22 to 26 ms at the median; with at least 96 MiB, and the change of sessions below, 13. Tenuring at once gave 11, which is within the noise, and was left out.

## The compilers

Less inlining, and no traps for branches that have not been seen, make compiling cheaper and spare the recompiling at a switch. With the strictest values tried (`InlineSmallCode=500`, `FreqInlineSize=50`, `MaxInlineLevel=5`) the copy's steps cost 17 to 40% more, so indexers get milder ones.
Side by side, the milder inlining cost a search 3% and a write 5%, and took an eighth off the process's CPU in its first minute. Having no traps cost 16 and 20%, so indexers keep them unless they are crowded.
The log at 400,000 writes a second took 6.6 and 7.2 cores with the new flags, and 7.1 with the old inlining and traps. Nodes started with `run` kept the JVM's own compiler settings [until 0.8.0](warm-start.md#the-compilers-limits), since they have a machine to themselves and run for long.
With the quick compiler alone, writers' loops took 1.69 cores in place of 1.25.

## The warm-up

Its four seconds played 27 rounds on an indexer, so almost no code of a search reached the optimising compiler, and writers had none. A round takes a fifth of the time once its code is hot. So the warm-up now goes on after the node is ready, until searches come.
The first second of a load is still slow, with a query p99 of 160 to 880 ms: each segment's postings, columns and facet terms are then loaded for the first time, and the real sockets and files meet code that was compiled for stand-ins.

## Sessions

Local nodes each began a session of their own, and Linux shares the CPU evenly among sessions. So each thread of the generator or of an indexer had a fraction of the weight of a coordinator's, and the generator's threads waited seven times as long as they ran.
A benchmark's nodes now stay in its session. Indexers' `nice` had done nothing between sessions; within one it made the median query twice as slow, so it is gone.

## The whole cluster

A shortened storefront: 600,000 products, 64 s, a switch there and back. One machine of 32 cores ran nothing else. **One run each,** and other work landed between the four groups, so compare within a group.

| Writes and queries a second | Setting | Query p99, ms: the run; the median second | Nodes' cores | Notes |
|---|---|---|---|---|
| 60,000 and 1,500 | As before | 485; 96 | 23.1 | Paced. The optimising compiler took 3.8 cores |
| | G1 on indexers | 901; 113 | 23.6 | Paced. The compiler took 5.8 |
| | And less inlining on the other roles | 1,435; 77 | 22.3 | Paced |
| | Less inlining and no traps on all | 194; 84 | 18.8 | |
| | G1, with compilers and merges at the lowest priority | 701; 439 | 25.7 | |
| 60,000 and 1,500 | **One session, a small young generation** | 54; 30 | 18.1 | The generator on ZGC |
| | Indexers on ZGC | 62; 30 | 18.6 | |
| | Indexers on Shenandoah | 169; 28 | 19.6 | |
| | The same, with a session for each node | 137; 44 | 18.7 | The generator ran 86 ms late, against 25 |
| | Shenandoah, with the compiler ten steps nicer | 57; 36 | 19.2 | |
| | Shenandoah with traps, the generator on G1 | 93; 22 | 18.1 | |
| 80,000 and 2,000 | No traps, tenuring at once | 55; 32 | 20.4 | |
| | Traps on all | 100; 25 | 19.7 | |
| 100,000 and 2,500 | No traps | Infinite; 1,534 | 20.4 | Collapsed at 22 s. The generator, on ZGC, took 6.9 cores |
| | Traps on indexers | 1,114; 58 | 21.7 | Held until the switch to objects, and was paced from then on |
| 80,000 and 2,000 | **The defaults** (35689a8b) | 57; 23 | 19.3 | Acknowledgements' p99 23 ms, prices' 38. The first second had 161 ms, and those of the switches 129 to 153 |

The log alone, at 400,000 writes a second, ran in turn before and after all this and the compact appends. Its p99 was 46, 14 and 15 ms before, and 61, 14 and 23 after, against a goal of 12. Its nodes took 8.0, 6.9 and 6.8 cores, and then 7.5, 6.3 and 6.9.

No run met all its checks. The worst shard's p99 across the switch to objects was never under 314 ms, against a limit of 250.

## What failed

- **The generator on ZGC.** Its pauses of 29 ms under G1 looked like the collector's fault, but were the sessions': in one session they are 12. At 400,000 writes a second it ran 35 to 76 ms late on ZGC, and 2 to 5 on G1, on about the same CPU. So it is back on G1.
- **A lower priority for the compiler.** At the lowest, it was the worst run of all, probably because code then stays slow just when cores are short. Ten steps gave no clear gain.
- **Longer gaps between a writer's messages to brokers,** up to 3 ms while earlier ones wait, saved brokers about a tenth and added about 2 ms to the median write.
- Acknowledgements on objects jump to 300 to 600 ms about 6 and 12 s after the switch. The cause was [found later](write-tail.md#on-objects).
- We expected one stall, such as a lock or a full queue. There was none: the tail was the sum of waits for a core.

## Costs for sizing

At 80,000 writes a second in three partitions, a copy's 27,000 took 1.1 to 1.5 cores, searches apart; the higher figure is for one that inverts for itself. Writers' loops took 2.1 cores and brokers 1.5, and at 400,000 in the log alone 3.3 and 2.4.
The gateways took 2.1 cores for 2,000 queries and the checker's reads. On three machines of 8 cores with one partition of 1.5 million products, a search cost an indexer 1.2 ms and a gateway 0.47.

## Beside 0.4.0, at 6f1855d9

Three runs each, in turn, on a machine that ran nothing else.

- **The log alone, at 400,000 writes a second, was worse in each pair.** Its p99 was 65, 29 and 21 ms on 0.4.0, and 620, 70 and 43 after. The cores waited 159, 92 and 18 s for their host, and then 34, 149 and 16.
  It was so on a quiet host too. [The writes' tail](write-tail.md) has those runs, and the causes that were found.
- With many indexers the median query p99 fell from 323 to 182 ms, which still misses its limit of 50. The generator ran late in all of 0.4.0's runs.
