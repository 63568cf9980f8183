# What the new checks cost

**Problem.** Two runs each of the one-machine scenario, on a quiet machine, 0.2.0 against 8df87e4: the indexers took 10.8 and 9.9 cores
against 12.1 and 11.4, the whole run's query p99 was 497 and 437 ms against 1,158 and 1,104, and GETs a second were 1.1 against 5.5.

## Steady work

One flight recording of each (two indexers, 40,000 writes and 400 queries a second, 34 s, beside a test suite). The indexers took 2.90 cores
in 0.2.0 (2.83 in another run) and 3.12 at 4f8fbc1.

| Samples | 0.2.0 | 4f8fbc1 |
|---|---|---|
| All | 3,893 | 4,015 |
| Searching | 943 | 995 |
| Indexing | 783 | 814 |
| Merging | 622 | 620 |
| Applying | 270 | 330 |
| Within those: ties | | 63 |
| Rejections: saving 22, adding 10, counting 5. An absent id builds no exception | | 37 |
| `DocumentCounts` 4, `Shortages` 3, `FieldMemory` 2, `BatchWidth` 1 | | 10 |

No one of them is over 2%, and none was changed. `DynamicNumber` never runs, since the scenario declares its fields. The bundled store's
inventory was read, not profiled: it is rewritten off the path of a PUT.

I guessed that pages of rejections, which lie among the documents, had made Lucene's columns sparse: 194 samples were in that code. But
0.2.0 had 134 there, since the probes' documents have no price either. So the pages were not moved to segments of their own.

## The cold start

The slow queries are those of the first 3 or 4 s, so the whole run's p99 measures only them. The machine is then full, and much of that is compiling.

| Found | Before | After |
|---|---|---|
| Searches waited for the hashes of the segments that the load had left. A refresh now takes them (b61463d) | 93 waits, of 27 ms on average, on one indexer | None among its longest waits |
| Compiled code was discarded on meeting large segments. The warm-up now loads 48,000 products, and has rejected writes (f4a21cc) | 98 and 128 deoptimisations on two indexers' search threads; 132 and 142 in 0.2.0 | 49 and 57. With rejections alone, 102 and 106 |

The query p99 of each of the first four seconds, in ms. Like runs differ by more than the builds do, so this shows little.

| Build | First run | Second run |
|---|---|---|
| 0.2.0 | 148, 84, 53, 12 | |
| 4f8fbc1 | 685, 1,165, 784, 254 | 166, 116, 156, 11 |
| **Both changes** | 110, 283, 82, 22 | 171, 91, 67, 17 |
| Those, with no other writes while the warm-up loads | 298, 311, 211, 213 | 192, 317, 92, 15 |

An indexer with a heap of 128 MiB got through the larger warm-up, with many stalls for memory.

## The GETs

From reading, not counted apart: each node with a bucket gets its label every 10 s and with every listing, a trial has four GETs or so, and
snapshots are probed by one-byte reads and scrubbed. With no switch and before any scrub, the smaller run had 2.4 a second against 0.8. All are checks, and stay.

## The whole scenario afterwards

One run with both changes, on a quiet machine, passed every check: 8.2 indexers' cores, query p99 63 ms, visible p99 772 ms, 6.0 GETs a second,
and 179 ms for the worst shard's p99 across the switch to objects. No run of 0.2.0 stood beside it. The changes cannot explain the fall in
cores or in the switch's wait, so the machine was probably faster than for the runs at the top, and the two sets do not compare.
The steady cost of about 8% stands, and the switch's 400 and 368 ms at 8df87e4 (284 and 266 in 0.2.0) are unexplained.

## Side by side

Two alternating runs each, on a quiet machine:

| | `d2ff5ff` | 0.2.0 |
|---|---|---|
| Worst shard's p99 across its switch to objects, ms | 201, 177 | 193, 187 |
| The same, back | 168, 161 | 147, 160 |
| The same measure on objects with no switch | 177, 184 | 184, 186 |
| Query p99 of the whole run, cold start included, ms | 23, 31 | 49, 159 |
| Cores of all nodes | 12.4, 12.9 | 11.8, 12.2 |
| Checks passed, of 12 | 12, 12 | 12, 12 |

Two earlier sets of three ran on a host whose other tenants
took up to 1,757 s of CPU from a run. The figure is the worst shard's p99 across the switch to objects, in ms, and the CPU that was taken, in s.

| Set | 0.2.0 | The candidate |
|---|---|---|
| 8df87e4 | 284 (63), 364 (362), 266 (94) | 400 (53), 7,198 (824), 368 (7) |
| A draft of f4a21cc | 388 (465), 8,552 (1,399), 4,219 (1,757) | 23,710 (1,569), 366 (220), 3,434 (1,075) |

The first set showed a real loss, which led to the work above. The second shows only that both releases collapse when the machine is taken from them.
