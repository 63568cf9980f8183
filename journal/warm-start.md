# A warm start without profiles

**Problem.** 0.7.0's figures rested on [compiler profiles](trained-profiles.md) that no operator got, and that were trained on the benchmark's generator.
Without them the first switch met cold code. At [full size](where-the-time-goes.md), writers' compilers then took 18 cores for over 10 s.

**The limit** is a switch that costs no more than a steady second on objects.

## What is cold at a switch

The JVMs logged each compilation, class and trap in a quarter of `storefront-half.json`. These are one process's counts in the 7 s from the switch.

| | Classes loaded | Quick compilations | Optimising ones | Traps |
|---|---|---|---|---|
| Object log | 824 | 969 | 349 | 59 |
| With the drill below | 56 | 157 | 90 | 17 |
| Writer | 119 | 259 | 134 | 63 |
| With the drill | 28 | 119 | 70 | 30 |
| Indexer | 67 | 292 | 158 | 68 |
| With the others' drill, and none of its own | 43 | 152 | 85 | 22 |
| Broker; member; store | 33; 75; 38 | 88; 124; 139 | 31; 63; 90 | 19; 28; 17 |

We had guessed that indexers need a drill too. Most of their traps were in the code of backlogs, and came of the object log's stall.

## Options

| Option | Verdict |
|---|---|
| Profiles from a broad load, made with each image and release | Not built. Training takes 8 cores, two minutes and 400 MB, and a heap over 31 GB cannot use them. They left 2 to 2.5 cores of compiling at a switch |
| Copy real writes to the idle backend after each start | Not built. It needs load, pays for requests, and misses an object log that restarts alone |
| **A drill in each writer and object log** (`SwitchDrill`) | Chosen. A real writer moves 48 shards four times between two real object logs. An object log uses the real S3 client and store, on a disk in memory |
| **A local cluster's compiler limits for installed nodes** | Chosen, but for indexers |
| **Varied answers in a gateway's warm-up** | Chosen |
| A drill that waits while real writes keep the compiler busy | It ended about 4 s later and showed no gain, in one run that the disk spoiled. It is in "Let installed nodes compile as timed ones do, and the drill give way", and "Let the drill go on beside real writes again" takes it out |
| A lower priority for compilers | [It has failed before](jvm-defaults.md#what-failed), and was not tried again |

We had [feared](trained-profiles.md) that a private log would teach the compiler the wrong types. The drill has real classes wherever the path is hot, but for the network.

## The drill

25,000 writes and 600 queries a second on 7 cores, with a disk that others used. The runs are in order, in ms. The three middle columns are of the switch's worst second.

| | Worst shard: there; steady | Upload; its bundling | Queries' p99 | A price shows, p99 | The switch takes, s |
|---|---|---|---|---|---|
| Before | 419; 224 | 302; 84 | 491 | 1,670 | 1.9 |
| The drill alone | 320; 228 | 125; 8 | 132 | 164 | 1.3 |
| The same | 322; 217 | 156; 14 | 167 | 423 | 1.5 |
| With half the nodes on the JVM's own limits | 311; 194 | 120; 8 | 152 | 192 | 1.3 |
| With all of this entry, and other roles' gains | 360; 209 | 134; 8 | 116 | 180 | 1.3 |
| Before | 403; 197 | 430; 116 | 405 | 1,104 | 2.5 |
| And with [the longer lead-in and the new pace](heavy-uploads.md) | 265; 223 | 125; 9 | 130 | 428 | 1.3 |

The drill takes 12 to 30 s. In a JVM of its own it took 14 core-seconds as a writer's and 24 as an object log's, with at most 31 and 44 MB of heap. It makes no paid request, and is left out once the shards are on objects.
**A load that begins with the cluster meets it.** The log alone, on 7 cores, had a p99 of over a second at first; that was not run without the drill. Once, in a crowded start, shards left a writer that was slow to reach its backends.

## The compilers' limits

Nodes of one role ran side by side in one cluster, one with the JVM's own inlining and traps and one with a local cluster's. These are core-seconds of the first 49 s of load, and of a loop in the last 7.

| | Optimising compiler: the JVM's own; limited | The loop |
|---|---|---|
| Writer, the log alone | 11.6; 5.3 | 2.57; 2.71 |
| Broker | 4.0; 2.0 | 0.91; 0.94 |
| Object log | 13.0; 6.4 | 0.50; 0.52 |
| Indexer, in the storefront. The first also inverted | 30; 6.2 | Applying: 1.82; 2.02 |

So the limits halve the compiling, and cost a loop 3 to 5% for good. Members and stores have them too, and were not compared. A search's cost is what limits the full size, so installed indexers keep the JVM's own, while those that share a machine inline less.

## A gateway's warm-up

A writer's stand-in for indexers gave one hit over and over, and no buckets. It now varies scores, counts and sizes, and queries have decimals.
A JVM that was warmed so and then met real indexers had 46 traps in the gateway's and queries' code, against 76. That is one run each, and the first played a third fewer rounds against them. The warm-up's own rounds take up to twice as long.

## What still stands in the way

- **The first searches.** Their first second still has a p99 of 640 to 730 ms, against 350 and 950 before. An indexer's warm-up played only 60 to 160 rounds on those cores, and its segments are too small to make the loading of columns hot.
  Searching the real index would do that, but would fill caches with fields that nobody asks for.
- **Queries' p99 in the switch's second** is still three times the usual. Every process takes some traps when a chain first has several segments, partly since its list then changes class.
- The drill has no zones, no TLS and no brokers, so followers of another zone's objects and the first PUT's marks are still cold.
- A plain `up` and a `bench` below 20,000 writes a second have no drill and a short warm-up, since those would cost each casual cluster minutes of CPU. So they are colder than installed nodes. So is any node with a heap under 1 GB.
