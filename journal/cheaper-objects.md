# A cheaper log on objects

**Problem.** At 207 MB/s in three zones, a switch to objects took [the bill](bill.md) only from $56,700 a month to $39,800. The aim is $8,000 at the defaults, with an acknowledgement's p99 within 260 ms.
A model's calculation, which ignored CPU, gave these steps:

| After step | Crossings of a byte | Dollars |
|---|---|---|
| None | 3.19 | 39,930 |
| 1. Compress between zones | 1.31 | 21,180 |
| 2. Compress runs in objects | 1.31 | 20,140 |
| 3. One uploader in each zone, at 120 PUT/s | 1.31 | 16,000 |
| 4. Other zones read the bucket | 0.44 | 7,560 |
| 5. Feeds hand over through the bucket. Not built, since it doubles their wait | 0.15 | 4,660 |

It rejected compressing at the producer (entries of 1.4 writes shrink 1.64 times) and logging pointers to staged bytes (seals would span services).

## 1. Compression between zones

It is on while most shards are on objects, and not on brokers. There a writer would compress each byte for two brokers and two zones of indexers, at about 250 MB/s, on the loop that limits its rate.
A client's stream is granted in its handshake, long before a switch, so clients that name their zone compress on both backends.

| Not taken | Why |
|---|---|
| Skip it on loopback | Local clusters would then look cheaper in cores than real ones |
| Compress for clients that name no zone | They would load a native library that they have never needed, and might fail where they work today |

## 2. Bundles

A compressed run is stored as one block with version 2. So tables, their repair, salvage, windows and packs did not change, and a segment may end inside a bundle. A new kind of run would have touched each of them.

- Blocks are bundled at 32 KiB as they arrive, so a flush compresses only the rests. Under 1 KiB, over 1 MiB, or for a gain under an eighth, they stay as they are.
- Damage now spoils a bundle and not a block. Two copies that are damaged in different blocks of one bundle no longer mend each other.
- The catalog knows only stored sizes, so a read scales what it fetches by the latest reads' ratio.
- The brokers' spare packs stay plain. They overlap at any block, and a salvage steps over damage by the size that another copy has at that offset, which holds only if all copies have the same bundles.
- Three tests' loads were zeros, which would have made them far lighter. Two are now noise; the third never uploads.

## 3. Few uploaders

Simulated by `LatencyTest`, three seeds, with S3's latency. The first row is from [the earlier trial](object-hedging.md).

| Nine services, 240 MB/s | PUT/s | Bytes put for a byte | p50 | p99 | Worst shard |
|---|---|---|---|---|---|
| All upload, every 41 ms | 441 | 2.15 | 102 | 191 | 224, 264 |
| Three upload, every 40 ms; blocks that do not compress | 150 | 2.47 | 130 | 229 | 251, 257 |
| The same, every 34 ms | 177 | 2.57 | 127 | 210 | 219, 229 |
| **The same, every 27 ms** | 195 | 2.57 | 122 | 205 | 200, 232 |
| **Every 40 ms; blocks that are 45% noise** | 150 | 1.10 | 107 | 204 | 225, 228 |

The second and third rows missed the test's median of 125 ms, since an object of 3 MB takes the store 30 ms more. So objects of over 2 MiB leave sooner. We kept 40 ms and not the model's 50, to protect the worst shard across a switch.

An uploader with under 256 KiB waits 60 ms, which is 33 PUT/s where it made 59. **That is too little: at 10,000 writes a second, objects still cost more than brokers.** One uploader for all zones would mend that, but writers would have to agree on the cluster's load. It was not built.

Standbys would be wasted on a cluster whose writers outrun one service. So a writer that is pushed back for 2 s, by a service that goes on confirming, deals to all of them for an hour. So does one whose service is [late and starved](where-the-time-goes.md#one-uploader-carries-a-zone). An uploader still packs its own objects.

## 4. Reading the bucket

| Choice | Why |
|---|---|
| The uploader announces each object to one follower in each zone | Polling for the next key would pay for misses, and wait for the poll |
| One GET, and a second after 50 ms | Blocks ride in two objects already, so racing would fetch each byte four times |
| The follower copies runs out of objects | It keeps each once, so its memory lasts twice as long |
| A request that waits for a write sends its shard's read to the writer | No get waits for the bucket |
| Gets go to the writer's zone | Otherwise each get of a fresh write would pull its shard's last 100 ms across |

In `ZoneReadsTest`, with S3's latency, under 5% of the polls between zones ask for blocks. A write is applied on a copy 17 ms after its acknowledgement at the median, and 73 ms at p99.

## On real processes

A tester, a model, ran two zones under a light load, and compared 93,000 acknowledged writes with the log, the documents and the replicas' digests. All were there, and no get or refreshed search was stale.
The runs had uploaders killed or frozen in mid-switch (the longest write took 0.43 s), frozen followers, takeovers, both settings changed, objects of 0.6.0, `recover`, packs, and a flipped bit in a third of the bucket's answers.
Slow downloads of large objects ended a follower ([crash-1280](bugs/crash-1280.md)). Damage at rest, standbys after an overload and the bytes saved between zones were not tried, and windows were not counted.

## Measured, on full cores

`storefront-half.json` ran with `cluster.zones` of 3 at `adefebd2`, on 32 cores that ran nothing else. The defaults ran in turn with `compression=false` and `zone_reads=writers`. Both had steps 2 and 3, which were not timed alone. The figures are of seconds 56 to 74, on objects.

| | Steps 1 and 4 off | The defaults |
|---|---|---|
| Crossings of a byte, with queries and resends | 4.5, 4.7, 4.6 | 1.43, 1.26, 1.60 |
| Dollars a month, at 100,000 writes and 2,500 queries a second | 14,284, 14,216, 13,636 | 5,732, 5,276, 6,147 |
| PUTs a second | 184, 157, 146 | 132, 130, 132 |
| Cores of the object logs | 2.0, 1.8, 1.8 | 2.8, 2.8, 2.8 |
| Cores of the writers | 3.6, 3.9, 4.0 | 4.5, 4.1, 4.3 |
| Acknowledgements' p99, s | 4.6, 6.7, 1.4 | 8.8, 0.6, 3.9 |
| Failed queries in the whole run, % | 7.8, 8.4, 4.5 | 9.2, 2.1, 15.1 |

**The aim of 0.5 crossings is not shown, nor are those for waits.** All six runs were overloaded, on brokers too, where [the same scenario without `zones`](peak-budget.md) had nearly held at an earlier commit. We did not trace whether the clients' zones or the later commits caused that.
An overloaded cluster resends, sends searches across zones, and misses its followers, so these crossings are an upper bound. The two steps cost about 1.4 cores. They stay on, since the checks fail with or without them; that needs another look once the peak holds.
