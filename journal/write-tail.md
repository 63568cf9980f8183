# The writes' tail, on brokers and on objects

## On brokers

**Problem.** At 400,000 writes a second, with the checker reading everything, the p99 was worse than 0.4.0's in six pairs of six. The machine had 32 cores and ran nothing else. The goal is 12 ms.

| p99, ms | 0.4.0 | The candidate |
|---|---|---|
| First set (`6f1855d9`) | 65, 29, 21 | 620, 70, 43 |
| Second set | 154, 19, 24 | 239, 35, 362 |

We first blamed a busy host. That was wrong: in the second set it was so on a quiet one too, with the generator on time and nothing paced.

**Two causes of a collapse.** On 16 cores of a machine whose other 16 were busy, 0.4.0 held the load with a p99 of 116 ms, and the candidate collapsed.

- The writers' warm-up never learned that real work had come. It ran on into the load, and its searches stood in the compiler's queue with the code of writes.
- The floor of the generator's young generation had been lowered from 10% of its heap to 3%. A pause copies the writes in flight, whatever that size is. Once one passes its goal of 10 ms, G1 shrinks the generation, and so pauses more often, which puts more writes in flight.

| One run each, on those 16 cores | p99, ms | The generator's pauses in 30 s | Its time in them |
|---|---|---|---|
| Before | 19,071 | 475 | 47% |
| No long warm-up, under a CPU profiler | 1,140 | 475 | 27% |
| And a floor of 40%, with 8 collecting threads, under an allocation profiler | 282 | 55 | 4% |

Later the other half was busier, and 0.4.0 had 287 ms beside a traced candidate's 465. So those cores can show a collapse, and nothing finer.

**On 32 cores,** in turn. `878fcdb1` ends the warm-up at the first write, and has the larger generation.

| | p99, ms | p50, ms | Nodes' cores |
|---|---|---|---|
| 0.4.0 | 16, 16, 22 | 7.3, 6.7, 7.0 | 6.9, 6.4, 6.8 |
| **Both changes** | 24, 30, 22 | 7.9, 8.5, 7.6 | 6.9, 7.0, 6.8 |
| Both, with the JVM's own inlining and traps | 22, 18, 22 | 8.9, 7.7, 7.8 | 7.3, 7.3, 7.2 |
| The warm-up's alone | 32, 17, 21 | 9.5, 7.0, 7.5 | 7.1, 6.5, 6.7 |

None of the nine runs had a p99 in the hundreds, as three of six had before. Here the generator's pauses stayed near 6 ms, so G1 chose a large generation by itself, and the floor gained nothing.
What the shorter warm-up costs a new cluster's first searches was not measured.

**That was not the whole cause.** The trial commit `b670eb25`, which is not on the main line, timed each stage. It ran in turn on a quiet host:

| | p99, ms | p50, ms | Nodes' cores |
|---|---|---|---|
| 0.4.0 | 17.5, 15.9, 13.8 | 7.3, 6.4, 6.2 | 7.1, 6.4, 6.2 |
| Both changes, and the archive on | 278, 174, 36 | 8.8, 7.7, 6.9 | 7.0, 6.5, 6.3 |
| The archive off | 39, 137, 392 | 8.1, 7.1, 7.9 | 6.9, 6.3, 6.7 |
| On, with half the gaps between clients', writers' and brokers' batches | 163, 251, 63 | 7.7, 7.2, 6.3 | 6.8, 6.8, 6.8 |
| **And a trim every 250 ms, and the JVM's own inlining and traps** | 18.5, 15.4, 15.0 | 5.5, 5.7, 5.2 | 7.6, 7.4, 7.3 |
| BookKeeper 4.18.2: 3 ledgers, entry logs in memory, no consumer | 42, 72, 54 | 3.0, 2.7, 2.8 | 2.9, 2.2, 2.2, without its client |

The bad runs had spells of 1 to 3 s in which a journal's write and sync took up to 73 ms, against a median of 0.8. Since ages are sampled, a segment had waited up to a second to be counted and another to be trimmed, and a cluster kept 8.3 GB on disk against 0.4.0's 7.5.
This disk [slows with the bytes in rotation](highest-rate.md), so the late trims are the likely cause. But they and the compiler's flags were changed together, so neither is shown alone.
All three changes were kept, the flags only where a local cluster has two cores for each node. What the shorter gaps cost a crowded storefront was not measured.

At `78c29986`, on a busy host and in turn, the p99 was 35, 27 and 9,937 ms on 0.4.0, and 22, 39 and 86 after. The nodes took 7.4, 6.8 and 6.5 cores, and then 8.2, 8.0 and 8.4.
The whole database at 100,000 writes a second [missed two goals](../docs/performance.md#the-switch-in-the-whole-database) there that it had met. The copy of the brokers' log and the shorter gaps are the suspects; neither was tried alone.

The new timings made a case of `FullOfOpenSegmentsTest` fail: brokers' small reserve ran out after 25 of 64 shards had cut to it. Each shard drew its own backend to try, so few shared a commit, which takes a page.
A round of cuts now draws once. A reserve that is used up still stops cleanup, as in [hang-4](bugs/hang-4.md).

The goal of 12 ms is still missed, and so is BookKeeper's median. Of ours, a broker takes 2.4 ms, though each of its two syncs takes 0.6.

## On objects

**Problem.** Acknowledgements jumped to 300 to 600 ms about 6 and 12 s after a switch. We had suspected cold services, and snapshots.

**Cause.** A [window](object-windows.md) closes after 6 s. A switch reaches all services at once, so all closed theirs together, and each put four objects of up to 16 MiB at a time and read them back.

**Change** (`e6c2432e`). A window's objects leave one by one, over half of the time that it took to fill. A service's first window after a pause is shorter by up to 3 s, which its incarnation decides. The two were not measured apart.

100,000 retail writes a second, three services, one store and no indexers, on the 16 cores, in turn. Times are in ms.

| From 3 s after the switch | p99 | Worst second's p99 |
|---|---|---|
| Before | 361, 371, 400 | 495, 535, 477 |
| **After** | 230, 240, 235 | 279, 337, 296 |

It also fixed the object log's half of [hang-16](bugs/hang-16.md), whose file had named this cause all along. Services still have no warm-up but the [lead-in](lead-in.md), and snapshots still share the stores. Nothing was run at full size.

## Bursts of the disk

In `storefront-half.json` all nodes share a disk, and two or three times a run a witness's round rose from 3 ms to between 20 and 70. A script timed small syncs beside what brokers and the store do, three times each, on ext4 with `discard`.

| Beside them | Longest sync, ms | Now |
|---|---|---|
| A file of 128 MiB is truncated at once | 32, 30, 27 | Brokers free in steps of 4 MiB |
| The same, in steps of 2 MiB | 2.5, 3.0, 3.3 | |
| 360 files of 1 MiB are deleted | 3.3, 3.1, 4.0 | We had suspected the store's sweeps, and left them |
| Objects of 32 MiB are each written and then synced | 29, 26, 22 | The store syncs an object of 4 MiB or more in pieces of 2 |
| The same, synced every 2 MiB | 7.9, 3.4, 7.2 | It took about as long |
| Every MiB | 6.8, 3.3, 28 | It took a quarter longer |

A half-freed file would look damaged, so its new name is synced first, and the next start finishes the job (`EmptyFilesTest`). Neither change was timed in a cluster.
