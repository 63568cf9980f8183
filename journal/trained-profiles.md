# Compiler profiles from a training run

**0.8.0 has no profiles.** [Nodes warm themselves up instead](warm-start.md).

**Problem.** Every node of a role compiles the same code at the same moment: when load begins, and again at the first switch. On 32 cores the compilers took 8 cores in the first 10 s of `shop-day.json`, and 3 to 5 at a switch. Those were the seconds in which queries failed and the worst shard missed its limit.
Until the optimising compiler gets to a method, it runs in a form that counts every branch, and that is slow on top.

| Option | Verdict |
|---|---|
| Give the warm-up variants, tags and `multi_match` | Kept, since it needs no training. **It showed no gain by itself:** its one run was starved for 1,239 s, and compilers still took 8.5 cores |
| Warm up from the index's own mapping and data | Not built. It would also load postings and facets, which is most of what is left |
| A private object log and bucket in each writer | Not built. Stand-ins teach the compiler the wrong types, and the S3 client needs sockets |
| Keep writing to the idle backend | Not built. A method is optimised after thousands of calls, and each is a paid request |
| **JDK 25's ahead-of-time cache with method profiles, one for each role** | Chosen. The JVM skips the counting form, and compiles a method as soon as the classes that it needs are initialised |

## What it gains by itself

One build (`9b83e429c`), in turn on 32 cores, one run each. The caches came from 50 s of `shop-day.json` with another seed and a third of the products.

| | `storefront-half.json` | With profiles | `shop-day.json` | With profiles |
|---|---|---|---|---|
| Starved, s | 2 | 2 | 1,239, so it compares badly | 187, with the training |
| Compilers' cores: first 10 s; switch; whole run | 3.8; 4.6; 1.21 | 2.3; 2.5; 0.60 | 8.5; 3.6; 1.18 | 2.3; 2.2; 0.46 |
| Worst shard there and back, ms | 646, 266 | 273, 199 | 13,700, 258 | 215, 218 |
| Queries' p99, ms; failed, % | 223; 0.12 | 102; 0 | Infinite; 12 | 71; 0 |
| Acknowledgements' p99 on brokers, ms | 61 | 262, in a stall of the disk | 13,976 | 31 |
| Cores of all nodes | 20.9 | 19.5 | 19.1 | 17.4 |

[The budget](peak-budget.md) has the later runs, with the training that `shardlog train` has.

## What it costs, and what is left

- Training takes two minutes and leaves 400 MB. It is too heavy for a node's own start, so `run` uses profiles only after `shardlog train`. The container image and the service file turn caches off, and **gain nothing.**
- **The training's load comes from the generator that the scenarios use,** with other sizes, rates and seed. Another shop's requests will leave more of the profiles' branches, and be compiled again as before. That was not measured.
- A cache holds compressed pointers, so a heap of over 31 GB cannot use it. The JVM then prints three lines of error, and runs on.
- A switch still takes 2 to 2.5 cores of compilers for 2 s. We guess that the object path's classes are first initialised then. Initialising them at the start was not tried.
