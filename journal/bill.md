# The bill

**Problem.** A model said that each byte crosses a zone 5.5 times on brokers and 3.9 times on objects, so that moving the log saved only 23%.

## Measuring

The end that accepts a connection counts its frames in both directions, if the handshake named two different zones. HTTP, the bucket and the headers of TCP and TLS are left out.
`bill.json` writes 10,000 retail products and changes a second, with three of each role in three zones. Each row is **one run** on 8 cores of a busy machine, so the counts are sound and the waits are not.

| | Crossings on brokers | On objects | PUT/s | Cores: writers' loops; all | Worst shard at the switch |
|---|---|---|---|---|---|
| Before | 5.51 | 3.94 | 175 | 0.49; 5.96 | 486 ms |
| Services in the zone | 5.53 | 3.19 | 175 | 0.50; 5.92 | 487 ms |
| The same, compressed | 2.45 | 1.43 | 175 | 0.60; 5.84 | 382 ms |
| The same, thrifty | 2.41 | 1.43 | 50 | 0.60; 5.38 | 442 ms |

The model's 5.47 and 3.91 were right. On saturated cores the first row was 6.02 and 3.84, with 1.27 attempts a write. One compressed run at a load average of 140 on 16 cores
stopped acknowledging for seconds, and was ended; no uncompressed run was made at that load.
With both settings on and 4,000 writes a second, one zone's only service was cut off for 8 s: the longest wait was 1.1 s, bytes crossed 1.83 times meanwhile, and every promise held.

## Choices

- **Services in the writer's zone** is always on. A zone whose services would carry over half again an even share deals to all zones, as does a zone whose service fails. Shards are dealt by the golden
  ratio, since a zone's writers may own every third shard.
- **Compression** is a zstd stream, at first of level 1, with a window of 256 KiB on each connection, for the requests marked `CarriesLog`. Marking what may be compressed, and not what may not, keeps new secrets out.
  Padding holds the ratio under 16, and a frame holds at most 1 MiB, so inflating is bounded by what a peer sends. Clients get 128 streams a node, granted in the handshake: counting a stream
  as a connection's memory would have closed busy clients on small heaps. It is **off by default**: it adds a fifth to the writers' loops, and nobody has timed a full-size peak with it.
- **Thrifty** stretches the gaps between PUTs four times, to at most 85 ms. In the simulator nine services go from 441 PUT/s and a p99 of 198 ms to 113 and 317, and two from 118 and 157 to 30 and 292.
  The first try saved two services nothing (110 PUT/s), because objects over 1 MiB left early; a thrifty log hurries only at 4 MiB.

## The last 2%

Extrapolated to 400,000 writes a second, objects cost $22,300 against a target of 22,000, and thrifty ones 18,100 against 18,000. We recorded 20 MB of the frames on each of three connections at 50,000 writes a second, and compressed them again.
One was full of resends, which flatter a large window. These are the other two, on a busy core:

| Level, and window | Ratios | MB/s |
|---|---|---|
| 1, 256 KiB | 2.42, 2.32 | 289, 297 |
| **2, 256 KiB** (`b31d349d`) | 2.61, 2.50 | 246, 206 |
| 3, 256 KiB | 2.73, 2.61 | 180, 125 |
| 5, 256 KiB | 2.81, 2.69 | 92, 54 |
| 1, 1 MiB, with a larger table | 2.72, 2.63 | 177, 157 |

With level 2, one run of `bill.json` on 16 cores had 2.31 crossings on brokers and 1.32 on thrifty objects, with a p99 of 261 ms. That extrapolates to $21,200 and 17,000.
At 25,000 writes and 600 queries a second, and not thrifty, it had 2.43 and 1.34, and 244 ms.
At 50,000 those cores could not index the load. Feeds were paced, and their resends raised the crossings to 3.13 and 1.86, at level 1. So an overloaded cluster pays more than the table says.

## Queries, and the forecast

Gets and searches between zones are counted apart. In the run with queries, which averaged about 540 a second on one partition, they came to $120 a month, or $5,600 for 25,000. That includes a cold start, and leaves out HTTP.

A dry run prices both sides by one model, so that their difference means something. Nodes' own counters would give only the present side.
Ten seconds into one run of `bill.json` it said $872 before and 975 after, and the run measured 754 and 1,039. It said a median of 109 ms, and the run had 153 to 182, since a lone trial does not wait for a thrifty log's next object.

## Not done

Indexers still read from the writers, which by the model is 2.3 crossings before compression.
The simulator's writers name no zone, so only `PlacementTest` and real processes cover the placement. Given their zones for one trial, they passed `PartitionsTest`'s cuts of a zone.
