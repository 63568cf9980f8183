# Looking for cliffs at the interfaces

**The problem.** The scenarios use one kind of client. `Timings` tries the corners: one write or many, 50 B or 100 KB, one producer or
thousands, each way in and out. [Earlier measurements](earlier-measurements.md#each-interface) has the last table. These runs are from `dd8bf22`, on a machine that was crowded throughout, so
only failures and large ratios mean anything. Old (`33379dc`) and new ran alternately on two live clusters.

| Suspect | Old | New | Outcome |
|---|---|---|---|
| 15,000 producers, under a stated limit of 16,384 | Failed: "no longer knows this producer" | 622,000 writes/s, all read back | Fixed. One run each |
| A lone caller meets the router's 1 ms linger. Java, p50 in ms | 1.5, 1.6, 1.1 | 3.2, 1.1, 1.3 | Kept, with no gain shown |
| Netty accepts 16 connections a turn; 512 instead. Seconds to answer 1,000 newcomers beside 5,000 busy producers | 1.29, 0.26, 0.63 | 0.88, 0.88, 0.48 | Dropped |
| The same with 100 writes a request. The slowest producer's start, in seconds (`dd8bf22`) | 3.0, 2.1, 1.0 | 2.3, 2.2, 2.6 | Dropped |
| A frame's buffer is copied as it grows; pooled pieces instead. CPU in ms to encode 32 MB | 59, 73, 69 | 6.8, 9.1, 7.4 | Dropped for `22d64c3` |

**The limit on producers** was the worst gap, since it failed a correct client for good. The table began to forget at seven eighths of
its limit and went down to three quarters, so the real promise was 12,288. Stating that instead would have been free, but the figure in
the tuning record would still have misled. Now the limit is what is always kept, and the slack lies above it. The price is a checkpoint up to 29% larger.

**The linger** no longer applies when nothing is under way, and a simulated test shows the write leave at once. I expected a faster
lone write and did not get one: the brokers' 1 ms between syncs sets the same pace. That gap batches their syncs under load, so it stays.

**Encoding** did cost more than its size: 0.12 ms a megabyte at 100 KB, 0.5 at 4 MB and 2.2 at 32 MB. Pieces of 256 KiB cured that in a
microbenchmark and showed nothing end to end. `22d64c3` meanwhile took large arrays out of the encoding altogether, which needs no pieces.

**Wrong guesses.** The first run gave 5,655 writes/s for 5,000 HTTP producers, which looked like a collapse. The driver, then on the JDK's
HTTP client, used twice the servers' CPU; on bare sockets and warm servers the same case gives 30,000 to 65,000. I then blamed slow starts on the
accept loop, and two trials did not bear that out. Their cause is not known, and may be the driver's own threads. I also expected 5,000 producers'
checkpoints to hurt, and saw no sign of it: one write a call costs 4.7 µs from 5,000 Java producers, against 3.9 in one producer's batches of 1,000.

**Careless input.** 170 re-saved forms of three small files gave no silent misreading. A load of 1.5 million rows without ids, killed at
48,070 and run again, left exactly 1.5 million. No input stopped a node; [what was wrong](bugs/interfaces.md) was in the messages. Not tried at their
edges on real processes: 50,000 names, 8,192 idempotency keys, 2,048 open document requests, 4,096 shards and the idle timeout.
