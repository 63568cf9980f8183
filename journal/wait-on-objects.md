# Where a write on objects waits

**Problem.** With no switch at all, `storefront-half.json` had a median of 137 to 156 ms on objects, and a worst shard's p99 of about 300, against 250 across a switch. The path had never been timed.

Nodes now add up the time in each stage (`StageTime`), and `bench` gives each second's means as `stage_ms.NAME`.

| Stage | From | To |
|---|---|---|
| `append` | A writer gets a request | Its last answer |
| `upload` | A service gets a message | Its last answer |
| `upload_gather` | A batch's first block | Its flush. The mean block waits half of it |
| `upload_bundle` | The flush | The PUTs are asked for |
| `upload_flight` | Those | The batch is confirmed, by whichever object |
| `upload_check` | A PUT has succeeded | The fence has been checked. It is part of the flight |
| `store_put` | The bundled store has a body | It is durable. The imposed latency runs meanwhile |
| `witness` | A round begins | Enough notes are synced |

## The limit

A model draws PUTs as the store does: lognormal, 80 ms at the median and 250 at p99, and 10 ms a MiB. It has our hedges, confirms in order, and takes no other time. A service gets 10 MiB/s after compression.

| Policy | PUT/s | p50, ms | p99 | The longest in 6 s: median, worst |
|---|---|---|---|---|
| **Two PUTs every 50 ms, and each batch in two objects** | 40 | 97 | 168 | 192, 244 |
| The same, if bytes took no time | 40 | 87 | 157 | 181, 230 |
| Each batch in one object | 40 | 95 | 181 | 211, 287 |
| Each in every object until it is confirmed | 40 | 97 | 167 | 190, 234 |
| That, with one PUT every 25 ms and twice the bytes | 40 | 94 | 161 | 183, 217 |
| Two PUTs every 40 ms | 50 | 89 | 153 | 175, 261 |

So no policy gains over 10 ms at this bill. The last row costs $390 a month for three uploaders.

## What was ours

A third of the scenario ran on five shared cores: two writers, 86 shards, one service, 33,000 writes a second and no indexers. Each column is one run, from 7 s after the switch. Stages are typical seconds' means, in ms.

| | Before | Slices, every 45 ms | **As built:** all on workers, every 50 ms, and the [slow beat](beat.md#fewer-rounds) | The limit |
|---|---|---|---|---|
| Gathering: half the gap between objects | 27 | 23 | 25 | 25 |
| Compressing, and building the object | About 9, by the profile | 6 | 6 | 0 |
| Flight, with a check of 2 to 3 | 85 | 80 | 80 | 72 |
| Witnesses | 2 | 2 | 2 | 0 |
| Acknowledgements' p50 | 133, 132 | 116 | 121 | 97 |
| Their p99 | 212, and 353 with a profiler starting | 193 | 199 | 168 |
| The worst shard's p99, with no switch | 214, 229 | 196 | 209 | 192 |
| PUTs and listings a second, over the whole run | 29.3, 28.7 | 31.6 | 30.4 | |
| The service's loop, cores over the whole run | 0.22 | 0.14 | 0.11 | |

- **Zstd took 54% of the service's loop,** at about 100 MB/s. With 86 shards a run has 8 KB, so nearly all was compressed at the flush, while every write waited.
- The next gap began only after that, so objects left about every 54 ms, and not every 40 as designed. The gap now counts from the start of a flush. At 40 ms that would have raised the requests by a third, so it is 50. That is still 4% more requests than on these slow cores before, and a fifth under the old budget.
- At full size the loop spent 61% in zstd, most of it on full bundles as they arrived, and the fence check took 35 to 70 ms behind it. So the first version, which left those and a slice on the loop, was not enough. The second has not run at that size.

| Not built | Why |
|---|---|
| Leave shared objects plain, and compress windows | By the model the bytes cost as long as compressing them does, and at full size far longer |
| Compress most of a batch before its flush | The rest would be stored nearly plain, which raises the bill for 4 ms |
| Tell witnesses during the fence check | A fenced service's note would name a write that no sealer finds |
| Flush just after a beat | It would gain 2 ms |

**What is left** is 24 ms at the median, in pieces of 2 to 6: compressing, the S3 client and the copies of a megabyte, the check, the witnesses and the beat.
Across the switch these runs had 590 to 730 ms, before and after, while five cores compiled the path. Only 32 cores can judge that figure.
