# Uploads under a heavy load, and across a switch

**Problem.** With no switch, `peak-switch.json` had a worst shard of 350 ms, against 270 in 0.6.0. Across a switch, `storefront-half.json` had 362 to 395. At full size a write on objects took 211 ms at the median, and the worst shard 461.
[The stages' means](wait-on-objects.md) did not explain those tails, so a patched build logged the time of every step of every object, in writers, services and the store.

## The trace

Each cell is the median and the p99, in ms, of one run before these changes. The machine was busy, and the runs had 7 or 14 of its cores. "In the store" is the quickest PUT's imposed latency; the store's own disk runs meanwhile.

| | `storefront-half.json` at 0.4 | The same, 0.5 to 1 s into the lead-in | One service of `peak-switch.json` | The limit there |
|---|---|---|---|---|
| An object, MB | 0.4, 0.7 | 0.8, 3.3 | 2.8, **5.4** | |
| Gathering, at most | 50 | 50 | 28 | |
| Compressing, and building the object | 2, 12 | 28, **562** | 6, 26 | 0 |
| Signing, and sending to the store | 3, 12 | 68, **295** | 7, 41 | 1 |
| In the store | 66, 168 | 121, 160 | 99, **239** | 88, 160 |
| Of that, its disk | 3, 9 | 26, 61 | 8, 25 | |
| The answer, as far as the loop | 1, 8 | 20, 63 | 1, 25 | 0 |
| The fence check | 1, 37 | 70, **169** | 3, 41 | 1 |
| The longest append at a writer | 266 | 711, half a second later | 326 | |

It showed four things.

1. **Carrying fed itself.** A heavy object takes 88 ms at the median, so nearly half were overdue after 90. Each that was carried doubled the next object, which was then overdue too.
2. **One heavy object in twenty was put only once,** since any batch that was left over counted as a backlog. That happened just after a hiccup, when writes were late already.
3. **The cut came while the path was still cold.** For 2.5 s every stage took 10 to 30 times its usual time, and the lead-in ended after 0.8 s. One service's loop stood for 540 ms. Writers took it for dead, and led a third of the shards in again elsewhere, which is why that switch took 2.5 s.
4. At full size, an uploader's machine received 250 to 320 MB/s for a log of 80 while it packed. Twice its zone's shards then left the backend.

The cut itself, its commit and the seal added nothing that could be seen. Nor did the collectors: a service paused for 3% of the time, and 18 ms at most.

## Hedges

A model draws PUTs as the store does, with 13 ms a MiB, and confirms in order. Two services take 110 MB/s each. The worst is the median of the longest waits in 2 s.

| PUTs of an object | Carried, with no budget | Gap, ms | PUT/s of one | Bytes sent; stored | p50 | p99 | Worst |
|---|---|---|---|---|---|---|---|
| 2 | After 90 ms, as before | 28 | 71 | 3.5; 1.8 | 153 | 240 | 252 |
| 2 | Never | 28 | 71 | 2; 1 | 120 | 211 | 222 |
| 2 | After 90 ms | 17 | 118 | 2.8; 1.4 | 117 | 198 | 215 |
| 2 | In the next object | 17 | 118 | 4; 2 | 114 | 167 | 176 |
| 2, and a third after 80 ms | Never | 20 | 132 | 2.6; 1 | 108 | 183 | 200 |
| **3** | **Never** | 25 | 120 | 3; 1 | 104 | 169 | 177 |
| 4 | Never | 33 | 121 | 4; 1 | 112 | 166 | 173 |
| 2 | After 90 ms | 10 | 200 | 2.7; 1.4 | 106 | 178 | 195 |

So three PUTs gain more than twice the requests do. They match riding in the next object from 10 MB/s on, with a quarter fewer bytes sent and half as many stored.
We kept riding below 15 MB/s: its gap is shorter, which counts when a stall holds up all PUTs alike, and its second object goes to another of the bundled stores. Above that, a batch is carried only after 180 ms.

## The pace

It rose in one step, at 40 MB/s. It now follows the cube root of the load from 5.6 MB/s, up to three times. The square root gained 10 ms more at 80 MB/s, for a quarter more requests.
These are twelve seeds of `LatencyTrial`, with the hedges and the pace together. Its writers deal to three services at most.

| Shaped like | Stored, MB/s a service | PUT/s | p50 | p99 | Worst shard: median, worst | More dollars a month |
|---|---|---|---|---|---|---|
| `storefront-half.json` | 11 | 120 to 150 | 104 to 96 | 175 to 163 | 185, 235 to 171, 190 | 390 |
| Twice that | 21 | 120 to 189 | 114 to 94 | 183 to 162 | 195, 240 to 176, 249 | 890 |
| `whole-database.json` | 20 | 80 to 136 | 122 to 95 | 197 to 159 | 198, 219 to 162, 191 | 730 |
| `storefront-peak.json`, on three uploaders | 28 | 120 to 199 | 119 to 95 | 190 to 163 | 196, 221 to 178, 223 | 1,020 |
| `peak-switch.json` | 80 | 126 to 189 | 118 to 101 | 207 to 166 | 217, 318 to 182, 220 | 820 |

The first row has only the pace. Six uploaders at the full size would make 360 PUT/s in place of 240, for $1,560. Up to 50,000 retail writes a second on three uploaders, nothing changes.
Objects that do not ride cost a reader that has no window twice the GETs.

## Packing

Compaction got, put and read back a round of some 70 MB at once, and ran two rounds. While its service uploads, it now spaces those requests to pack twice as fast as the log grows, and at least 22 MB/s.
In `PackingPaceTest`, with 20 MB/s on a link of 250, the longest wait during packing fell from 480 ms to 200. [At full size](full-size-0.8.md#after-at-98ba7497) it ran only with all other changes.

## The lead-in

It now ends after four quick rounds **in a row,** and one that has met a round of 250 ms may last 1.6 s. So a switch onto a cold path takes up to 0.8 s longer. In `LeadInTest`, PUTs take 350 ms for the first 1.1 s, and no write meets one.

"Prolong a lead-in until its rounds are quick" allowed six times the longest round. On full cores two switches then took 4.8 and 5.4 s, and writes waited as long as before: the copies themselves keep those cores full. "Bound the lead-in of a cold target at twice the usual" took that back.

## On real processes

Each cell is one run on 7 cores of a busy machine, with one service and no indexers: before, and after. The figures are the worst shard's p99, in ms.

| | With no switch | Across the switch there | The switch took, s | Notes |
|---|---|---|---|---|
| A third of `storefront-half.json` | 194, 204 | 245, 172 | 1.3, 0.9 | The median wait fell from about 118 to 112. The later build also drills switches |
| 50,000 writes of 2.2 KB a second | 273, 232 | 507, 593 | 1.6, 4.8 | With the unbounded lead-in, and no drill. The median fell from 151 to 124 |
| 150,000 of 700 bytes | 398, 275 | 676, 348 | 2.1, 2.6 | The later build also drills switches |
| 200,000 of 500 bytes | 342, **835** | 437, 604 | 1.8, 5.4 | With the unbounded lead-in and the old rule for backlogs. The later run was starved on brokers too, with 248 against 45, and put a third of its objects only once |

So the gain under a heavy load showed twice in three pairs, and that at a third of the storefront is within the noise. The gains across a switch are probably the drill's.

## Not built

| | Why |
|---|---|
| Skip compression that saves under a third | We expected a gain. But `peak-switch.json`'s filler shrinks by a quarter in 4 to 6 ms, and that quarter would take the store 9 ms, and three trips over the link |
| Compress pieces ahead, or in the writers | The flush waits 2 to 6 ms for it, and writers' loops are the scarcer. Bundles only stopped making two arrays of garbage each, which was not timed alone |
| One PUT of each object, twice as often, with up to four riders | The model gives the same tail, with twice the bytes stored |
| Count the store's imposed latency from a request's first byte | It would take 3 to 15 ms off every figure, and make nothing faster on S3 |
| Let a planned move between services end after what is pending, as a roll does | Such a cut makes the writes in flight start their wait again: 341 ms at a writer, where no upload took over 220. It needs a new kind of link in the models and in rebuilds |

**What stands in the way** is the store's own tail. At 50 PUT/s a service, the model's worst shard is 163 ms with no other delay. The beat, compressing, the S3 client, the check and the witnesses add about 20 on quiet cores.
On shared cores each of those waits for a core, and the figure is the worst of some 150 objects.
