# A query's path outside the partition

## The problem

A gateway may spend 150 µs on a search, and 130 for each partition. In a cluster on 16 cores, with 25,000 writes and 625 queries a second, the twelve gateways took 1.62 cores, and the metadata 0.85.
A fifth of faceted searches ran twice in full, and a get was three round trips in a row, two of them through the metadata.

## What the cost was

The profile was flat, so one gateway was timed alone: the real search client on real sockets, without HTTP, against stubs that answer at once. It had the storefront's mix at 400 searches a second.
These are µs of processor for a search, from one run each, on four cores of a busy machine.

| | 3 partitions | 13 |
|---|---|---|
| The budget | 540 | 1,840 |
| After 40,000 searches; then with generated codecs, under a profiler | 473; 551 | 781; 758 |
| With the quick compiler only; then with generated codecs | 791; 719 | 1,173; 1,328 |

So a warm gateway takes about 400 µs and 30 for each partition: too much of the first, but within the whole budget. **The cluster's gateways were never warm.** Each saw 50 queries a second, so its code stayed
in the compiler's profiling tier, and all twelve compiled the same code. At 2,000 queries a second from a cold start, the optimising compilers of writers and indexers took 3.4 to 3.8 of the 16 cores.

## Changes

| Change | By itself |
|---|---|
| A client keeps its reads on few gateways | Not timed alone. An earlier trial of two gateways in place of eight took 1.12 cores to 0.71 |
| Reads of the metadata, Raft's messages and claims of tails are `@Compact`. Log entries within them still go by name | The metadata took 0.65 cores before and 0.47 after, at 2,000 queries a second. Both runs were overloaded, and the second also had the rows above and below |
| A get begins by the names that the node knows, and the replica is asked on the writer's claim. Both are confirmed meanwhile, by one read of the metadata | The steps' medians were 2.0 ms for a read, 0.6 for a claim and 1.4 for the replica. So by arithmetic 5.4 ms become about 2 |
| Generated classes in place of method handles, for compact messages | An answer of 180 buckets, there and back, in µs. Quick compiler only: 53, 52, 67 to 37, 38, 40. The first 1,000: 93, 93, 106 to 74, 68, 74. Optimised: no change. It is lost in the noise of a whole search |
| A facet recounts only the values in doubt, on the partitions that left them out, with no new survey | In a model of the retail catalog, 5 to 6% of faceted searches are in doubt. With 13 partitions, 8.2 are asked again, for 1,300 buckets in place of 15,100. With 3, it is 2.3, and 420 for 2,470 |

Together, at 625 queries a second on 16 cores, one run each. The later two had 20,000 writes a second and a smaller catalog, and also new JVM options and a longer warm-up, so **not all of the gain is these changes'.**
Their cores include 640 reads of the log a second, as the first run's do, and their waits leave out the first 18 s.

| | Gateways' cores | The metadata's | A search's p50 and p99, ms | A get's | An unrelated probe's p99 |
|---|---|---|---|---|---|
| Before | 1.62 | 0.85 | | | |
| Without the get on a claim, and the last two rules below | 1.02 | 0.54 | 7.9, 36 | 5.6, 28 | 6.3 |
| All | 0.97 | 0.52 | 14.1, 73 | 9.7, 55 | 12.9 |

The last run was twice as slow in messages that no change touches too, since the machine's other cores were full. So the last changes have no measured gain yet.

## Which gateway

The limits of 600 reads and 16 unanswered have since been [replaced](gateway-cost.md).

| Rule | Result |
|---|---|
| Spill to the next node at 8 unanswered reads | Committed, and replaced. A slow cluster has many unanswered, so reads scattered just when compiling hurt most: the overloaded run above gained almost nothing |
| Spill at 600 reads a second, or 16 unanswered | Kept. But clients choose at random, and by arithmetic three of them would saturate one gateway |
| Also slow down while the gateway says that it is busy | Kept. In simulated time, four clients together send it under 800 a second |
| Also prefer writers | Kept. An indexer's collector stops it for about 2.5% of the time, and a writer's for about 0.2%. A search can hedge round a replica's pause, but not round its gateway's |

## The survey stays

It is 1.8 ms of a search's median of 5.7, and 35% of the searches' messages. Statistics may be a few seconds old, but no cache of that age would hit. These rates are computed, for the storefront's 20,000 words and a life of 5 s.

| Who keeps the sums | Searches that find all their words | Why not |
|---|---|---|
| Each gateway, of twelve | Under 10% | Nor does a gateway know a query's terms, since indexers analyse the text |
| One keeper for the cluster | 25% at half of the storefront, 70% at its peak | Asking it is a round too, and a miss adds one |
| The same, counting all known words again in the background | All | At half of the storefront that counts 4,000 words a second on a replica, where surveys count 1,500 |
| Every indexer, for any time, with each search checking the kept sums against new counts | About 87% after a minute | Replicas must agree, or whole searches are wasted, so they would have to gossip. It bounds the error and not the age, which is another promise. By estimate it saves 3% of the cores at the peak |

It did come to matter, and [drafts](one-round.md) now spare the round with no cache.

## Also not built

- **A round that fetches only the final sources.** With 13 partitions it would save 19 sources of 26 µs each, and cost about ten messages of over 100.
- **A recount without hits.** It would be cheaper, but a partition's counts would then come from two views, and could count a changing document twice.
- **Hedging sooner than 25 ms.** A faceted search of a large partition takes 5 to 15 ms, so the dearest searches would be the ones sent twice.
