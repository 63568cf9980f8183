# The peak's budget of cores

**Problem.** `storefront-half.json` filled a machine of 32 cores, and a run held or collapsed by chance. This entry has every timing of the whole cluster while it was made cheaper, and the changes that belong to no one role.

Unless a line says otherwise, a run had 32 cores (AMD EPYC) of a virtual machine that ran nothing else, on a host with other tenants. "Starved" is how many seconds its cores waited for the host's.

```sh
./shardlog bench scenarios/storefront-half.json --no-cleanup-wait --json r.json --dir run
tools/bench/summary.py r.json run
```

## The start

`fe1dcc8e` (0.6.0) and `409c72cc` ran in turn. The host starved the first pair, and the generator ran late in five of the six runs.

| | `fe1dcc8e` | `409c72cc` |
|---|---|---|
| Worst shard's p99 across the switch to objects, s | 57.6, 4.2, 14.9 | 39.6, 13.3, 19.1 |
| The same, back | 40.0, 15.4, 16.0 | 36.1, 10.8, 22.6 |
| Acknowledgements' p99 on brokers, s | 28.4, 0.39, 7.5 | 19.7, 5.1, 3.6 |
| Failed queries, % | 38.5, 10.2, 10.0 | 23.5, 6.5, 8.4 |

## Three runs to look round

These had the same product code, but for the paced prefetch. One run each, and all three collapsed, so only the compilers' and collectors' rows compare.

| | Profiled, starved 130 s | Late compiling, starved 39 s | Compact headers, starved 4 s |
|---|---|---|---|
| Worst shard there and back, s | 28, 27 | 57, 34 | 3.4, 16 |
| Failed queries, % | 24 | 32 | 5.2 |
| Unordered moves | 1,024 | 1,070 | 595 |
| Cores of all nodes | 22.1 | 22.5 | 23.5 |
| Compilers; collectors | 1.64; 1.24 | 1.46; 1.17 | 1.49; 1.22 |

"Late compiling" had the optimising compiler's four thresholds five to eight times as high. Neither it nor compact object headers gained anything that showed, so both were left out.

## Why shards left a sound backend

Nearly every unordered move was from objects to brokers, 4 to 20 s after the switch, and most had the verdict "is slow". All six writers gave it within a second or two, so the cause was shared: the cores, and the one disk under the store and the brokers.
The verdict needed one block to wait 0.8 s, and that knocks at the brokers were answered. It never asked whether the brokers would do better. They did not: in the last run the tills' p99 was 0.4 to 0.5 s on objects, 1.8 s in the move, and 0.4 to 0.5 s on brokers.

The allowance for hiccups missed this. It counts only knocks of over 50 ms, and a knock touches one thread and no disk, while an object passes about ten threads and a sync.

| Option | Verdict |
|---|---|
| Count smaller hiccups, and multiply them | Not built. Knocks cannot see a shared disk |
| Let the trouble last, as the guard does | Not built. A brownout must be left before a write has waited 1 s |
| **Try the brokers while a block is half late, and leave only if they are 25 times as quick** | Chosen. The factor is about the ratio of the two paths on a quiet machine. The first trial of all is cold, and does not count |
| The same for a backend that confirms nothing | Not built. A dead backend would be left later |

`FallbackTest.aSlowStoreIsLeftOnlyIfBrokersDoFarBetter` has the three cases.

**A test that had passed by its seed.** `theGuardRollsBackADeadStoreOnFullCores` allows 12 s, and failed. Without the change, six seeds took 18, 8, 15, 16, 14 and 14 s.
The patience with a cold target ran on the clock that stands still while the writer waits for a core, though the target warms up meanwhile. It now runs in real time, and the silence counts from the stall. Eight seeds then took 8 to 12 s, so the limit is still close.

## The compilers

Crowded nodes ran with trap limits of 0, so that a switch would throw no compiled code away. That also turns off the optimising compiler's intrinsics, which it takes to have failed already: each capturing lambda was then allocated by a native call.
With limits of 1, a gateway's query fell from 318 to 265 µs and an indexer's loop from 245 to 224, in one run each on shared cores.

## The copy to the bucket

A broker read each closed journal file of 128 MiB at the disk's full speed, and in a trial at 50,000 writes a second that second's p99 was 60 to 100 ms. A pause of 5 ms after each MiB halved the run's p99 in two of three runs.
A fixed pause would fall behind a broker that takes more than 200 MB/s, so the pace is that or four times the appends, and there is none on an idle broker. Resting in proportion to each read, as regrouping does, was not built: the kernel reads 8 MiB ahead meanwhile, so the disk would stay full.

**Five shared cores showed no gain.** At 25,000 writes a second the p99 was 43, 44 and 60 ms before, and 58, 79 and 43 after, in turn. Waits for a core hid the disk there.

## The generator

It took 3.5 cores in the run that was not starved: 1.0 to make writes, 1.1 to check the log and the answers, 0.75 in the Java client's loops, 0.2 for HTTP and 0.3 to collect.

- The checker no longer makes a string of every word of every text. That was not timed alone.
- A document takes 16 µs to make, mostly in misses of the cache while its words are drawn. Copying each word with a fixed length gave 15, within the noise, and was left out. A sampler with no table would be cheaper, but would change the load that each seed stands for.
