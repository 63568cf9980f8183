# Collectors, transport and stalls

The baseline had the throughput for 400,000 writes a second, and lost it to stalls. Each figure here is from one run on 32 cores, so
small differences mean nothing. Most of these runs left out the comparison that follows the load.

## Bottlenecks

| Seen | Cause | Change |
|---|---|---|
| The log stalled 22 s into two runs | The disk drops from 940 to 370 MB/s after 12 GB of new blocks, as a plain write loop showed. The benchmark held back cleanup in order to read afterwards, so no file was reused | It reads a large log live (`e009733`), which costs the servers 1.5 cores. Segments roll sooner (`c972c14`) |
| 43 GB in use, and pauses of up to 225 ms | Heaps grew under load, page by page | `--reserve-memory` (`e009733`) |
| Writers paused for 13 ms on average | The collector copied the tail cache's small objects | One ring of bytes (`c972c14`); 6 ms afterwards |
| Writers' loops 62% busy | Nearly every write had its own block | Rounds of 2 ms when many shards are busy (`af90977`); 56% afterwards, for about 1 ms more at p50 |
| Stalls of 0.6 s in the whole database | Probably the folder sync when all brokers open a file together; not isolated | The next file is opened ahead (`84bbf32`). No such stall in four runs since |
| Object log: p50 174 ms, p99 296 ms, 108 PUTs/s | A fixed gap made objects of 4 MB | An object leaves at 1 MiB. With reserved heaps too: 121 ms, 204 ms, 382 PUTs/s, in 26 s with no consumer |
| Killing a writer cost 4.3 s | Probably takeover reads queued behind bulk reads | Small reads go first (`2d5a19d`). Still 3.8 s, so this is not the whole cause |

## The collector and the transport

The log at 400,000 writes a second with a live consumer, for 30 s, on a noisy host, at the trial commit `85785f1`.
The generator used the servers' collector.

| Choice | p99 | Servers' cores | Longest writer pause |
|---|---|---|---|
| G1, io_uring | 53 ms | 6.5 | 9 ms |
| ZGC, epoll | 56 ms | 7.1 | 2 ms |
| Shenandoah, epoll | 51 ms | 7.2 | 5 ms |
| G1, epoll (40 s) | collapsed, as below | 6.6 | 22 ms |

The concurrent collectors removed the pauses but not the tail, which was queueing on busy loops, and cost about a tenth more CPU. So the
log's roles keep G1. io_uring spent as much time in the kernel as epoll, so epoll stays. The control run collapsed, which makes both
comparisons weak.

They were therefore run again at the trial commit `130e714`, three times in turn on an idle machine. `skewed-brokers.json` has 400,000 skewed writes a second, a laggard, and a
broker that is paused and then killed. The options go in `SHARDLOG_NODE_OPTS`.

| Choice | p99, ms | Worst second's p99 | Servers' cores | The laggard caught up after, s |
|---|---|---|---|---|
| **G1, epoll** | 16.4, 10.5, 9.5 | 26, 16, 23 | 6.8, 5.1, 4.8 | 1.7, 1.2, 1.1 |
| G1, io_uring (`-During=true`) | 20.0, 14.3, 9.8 | 30, 30, 15 | 6.3, 6.5, 5.4 | 1.4, 1.6, 1.3 |
| ZGC, epoll (`-XX:+UseZGC`) | 97.3, 14.6, 19.8 | 122, 21, 35 | 7.5, 6.1, 6.6 | 2.7, 1.6, 1.8 |

io_uring is within the noise, and would be one more native library. ZGC had the higher p99 and used more CPU in every round. Both choices stand.

## Wrong guesses

- Touching the heap in advance was meant to end page faults. But G1 also touches whatever it adds later, gigabytes at a time, with every
  thread stopped. That is the likely cause of two collapses that began with a 6 s stall, and they ended when growth was curbed (`d6d212e`).
- ZGC's first trials stalled for seconds. They had no soft limit on the generator's heap; with one, they did not.
