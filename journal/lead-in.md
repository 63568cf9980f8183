# A lead-in before the cut

## The problem

The worst shard's p99 across the first switch to objects was 100 to 150 ms above the same measure with no switch. The bridged cut makes no
write wait for a seal, so we plotted the longest wait of every 100 ms around three switches in one run: the log alone, 100,000 writes/s,
S3's latency, 8 cores, `b1ee728`.

| Switch | Longest wait in each 100 ms from the cut | Worst shard's p99 |
|---|---|---|
| The first to objects | 370, 367, 296, 233, 201, 178, 148 | 359 |
| The second to objects, 21 s later | 128, 152, 175, 167, 185, 177, 130 | 192 |
| No switch | | 206 |

So the cut costs nothing, and the first half second of load on a path costs 170 ms. The writer's link, the service, the S3 client and the store
all meet their first megabytes then, with interpreted code and empty pools. A cluster that switches once in months is always in that state.

## Options

| Option | Result |
|---|---|
| Warm the S3 client with 400 HEAD requests and keep connections open (in `b1ee728`) | The figures above. Those requests have no body, and leave the service and the writer cold |
| Let each service rehearse against a bucket in memory | Not built. It cannot warm the writers, the sockets or the store, and the compiler would specialise for the stand-in |
| Copy live writes to one throwaway segment for each destination | 240 ms, in one run; not committed. The service saw 3 segments and then 128, and waits still peaked at 255 ms after the cut |
| **Copy each shard's live writes to a throwaway segment of its own** (`2743ba0`) | 181, 224, 189, 255 and 188 ms, against 171, 188, 170, 213 and 177 with no switch |
| Spend extra requests only in the seconds around a switch | Rejected unbuilt. It would lower the measure, and every client would see the usual wait again two seconds later |

The last runs include [riding in two objects](object-hedging.md#riding-in-the-next-object), which lowered the steady figure. With that alone, the
first switch still cost 410 ms.

## What we chose

A shard that is to move sends copies of what it releases to its destination, and cuts after four rounds, or after 0.8 s. (With 1 s, a switch on saturated cores took 1.94 s of the 2 allowed.) A round lasts until
what was sent before it is confirmed. That needs no threshold for "warm": a cold path makes the rounds long, and on brokers all four take about 20 ms.

It sits in the writer's steering, not in the preflight. So it also covers later waves, the return from a fallback, and the return to a
service that has just restarted. The throwaway segment needed no new protocol, since an id that is never linked is dead once a later one is.

## What it costs

- A switch to objects takes 0.3 to 0.6 s longer: 1.0 to 1.4 s in those runs, against 0.6 to 0.7. The goal is 2 s.
- The copies are stored and deleted: under a second of writes, and at most 32 MiB in a writer's memory.
- The writer's own compiled code meets a second kind of backend when the lead-in begins. Waits on brokers rose to 70 to 120 ms for about 300 ms.

## A wrong first guess

At first only a broken segment or a suspect backend skipped the lead-in. The test of trap 42 then failed: a write that the brokers had kept
waiting sat through the lead-in too, and was refused at 1.8 s. A shard that has had no confirmation for 250 ms now cuts at once.
