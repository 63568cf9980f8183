# Pacing feeds

[One credit](feed-credit.md) has since replaced these windows.

**The problem** is [hang-43](bugs/hang-43.md): the log takes writes many times faster than indexers do, and every get and document write waits behind the backlog.

**The choice** is a window for each shard, at its writer: the backlog may be what the replicas do in about 0.15 s of applying, or 1 s of indexing. Past it the writer refuses, and the sender resends.
A [second limit](surges.md) now comes before it, and does hold entries briefly. The figures here are from before that.

| Option | Verdict |
|---|---|
| Hold entries in the writer | Not built. A held entry is in doubt at its caller's deadline, which is a 500 without a key, and it may land after its caller has gone on. A refused one is neither, and gateways resend already. The price is bytes that are sent twice, and turns that go by chance |
| Stop while the oldest unapplied write is over 2 s old | Not built. At three times the replicas' speed that first holds after 3 s, with 6 s of work logged, and ends only when nearly all is done. So it swings |
| Follow the slowest copy | One bad disk would set the cluster's speed. With the median, a copy at half the speed falls behind, and catches up after the flood |
| Admit nothing while past the window | If the last copy is 40 minutes behind, feeds stop for as long. They get half of its progress instead |

## Wrong guesses

- **That age is enough to start the limit.** In the simulator, a feed at about 25 times its replicas' 200 writes a second had logged 9,900 writes, or 45 s of work, before the oldest was 1.5 s old and a poll had shown it.
  A backlog of 3 s of work now starts the limit after 0.1 s, and a writer that finds one asks at once.
- **That a window in seconds finds the best rate.** It settles where the stage's latency equals the window. On a machine with six runnable threads for each core, a segment took about a second however small it was,
  and three feeds sank from 3,700 to 500 writes a second. So indexing limits nothing while under 4 MiB of text waits.
- **That a short window is enough by itself.** With 0.15 s, model replicas that report every 0.25 s, as on a starved machine, gave feeds 63% of their speed. A window now also covers the time between reports.
- **That searches should give way to indexing that is behind.** At a tenth of a thread's share they queued at the start of a flood, and 1 to 2% of all queries were refused in two runs of four. Pacing now slows the feeds instead.
- **That a producer's own backoff will do.** In the cold start of `worst-day.json` on 16 cores, 80 tills with none resent up to 68,000 refused entries a second. A paced entry now rests for at least 50 ms.

## What is measured

One run, on 16 cores that other work kept at a load of about 80, so its times are upper bounds. For 60 s three feeds rewrote 300-word documents as fast as they were answered, on 16 shards and two indexers.

| | Result |
|---|---|
| Feeds | 600 to 4,200 writes a second, and no request was refused |
| Gets and single updates | None failed. After the first 5 s the slowest took 0.33 and 0.37 s |
| `lag_millis` | Mostly 2 to 4.5 s, and once 9.5 s. 35 of 352 searches with `max_staleness=6s` got 503 |
| After the feeds | The lag was gone within 6 s, and the limit within 11 s |

`feed-flood.json` has twelve feeds in a closed loop for 45 s. These are one run each, with the cluster and the generator on 8 cores, which the flood fills. Query p99 was 8 to 30 ms before it.

| Windows of applying and indexing; proof of a flood | Feeds' writes a second | Text, worst second | A price's p99 in a second after the first ten, ms | Query p99 in those, ms | Failed queries |
|---|---|---|---|---|---|
| 0.5 s and 2 s; 0.25 s | 14,200 | 6.5 s | 180 to 1,600 | 90 to 430 | None |
| 0.15 s and 1 s; 0.25 s | 12,600 | 9.3 s | 130 to 980 | 65 to 350 | 1%, in the first 10 s |
| The same; 0.1 s, and asked at once | 13,000 | 5.6 s | 60 to 910 | 57 to 170 | None |
| Also searches keep their priority in a lag (kept), and the JVMs have other options | 13,400 | 3.0 s | 180 to 680 | 77 to 330 | None |

So the shorter windows cost about a tenth of the feeds' rate, and the scenario still fails two checks: a price within 100 ms (its p99 is 1.6 s), and queries within twice their usual p99 (19 times).
All is normal within 2 s of its end. Inverting and merging take every core that there is, and even a write's acknowledgement then has a p99 of 40 to 90 ms.

## A full buffer of text

A full buffer stops the applier, and so prices too. Passing over the writes with text would break a shard's order, and spilling the text would leave a quarter of each document on the heap. So a copy says when its
buffer is three quarters full, and feeds wait until it is not. That is tested against model replicas only. What the log had taken before, and a follower's smaller buffer, can still fill it.

A limit also outlived its flood. Each refusal renewed it for 5 s, so a load that followed a preload could be slowed with its indexers half idle. It now ends 0.5 s after all is searchable.

In one run of `feed-flood.json` on 16 cores, with a window of 0.15 s, text took 2.7 s at worst and all was normal within 2 s of the end. **A price's p99 was 100 to 600 ms in most seconds, and 1.8 s in the first.**
The apply threads were only 65% busy, so the likely causes are the bursts that a window admits, and the slower of two copies.

Against model replicas, in `ShardPaceTest`, feeds get over 95% of the best rate. The best rate of real processes has not been measured.

## An even rate below the replicas' speed, not kept

Each copy reported its cumulative time in rounds of applying. While a shard was limited, its writer admitted writes evenly, at the rate that would keep the faster copy busy for a set share of the time, with at most
50 ms saved up. A floor, as a share of the flood's best rate, kept a round's fixed cost from driving it to nothing. The code is in the commit "Spread a limited shard's writes evenly, below its replicas' speed", and the next takes it out.

The runs are `feed-flood.json` cut to 55 s, with the flood from 15 to 50 s. The cluster and the generator had 8 cores of a machine whose other cores were overloaded. A row is one run.
"Steady" is the median of each second's p99 after the flood's first 5 s. The other times cover the whole flood, as the checks do.

| Busy share; floor | Feeds' writes a second | Price, steady, ms | Query, steady, ms | Price p99, ms | Query p99, times the usual | Text, worst second |
|---|---|---|---|---|---|---|
| Windows alone (kept) | 12,600 | Not recorded | Not recorded | 1,200 | 29 | 3.2 s |
| The same, but the generator ran late | 11,200 | 330 | 150 | 2,600 | 45 | 4.5 s |
| The same | 11,000 | 310 | 130 | 2,400 | 27 | 4.1 s |
| 88%; 70% | 13,100 | 420 | 110 | 950 | 9 | 2.5 s |
| 80%; 50% | 11,500 | 175 | 98 | 2,500 | 26 | **6.8 s** |
| The same | 10,700 | 120 | 81 | 1,200 | 9 | 2.7 s |
| 70%; 40% | 10,600 | 115 | 78 | 1,600 | 11 | 3.3 s |
| 50%; 30% | 9,400 | 52 | 48 | 1,500 | 11 | 3.1 s |

In the second and the fourth run, one or two of 11,000 queries were refused. That was in the cold start, before the flood.

At 88% a price gained nothing. At 80% its steady wait halved, at about the rate that the windows gave in the runs beside it. But that is 81 to 87% of the best rate seen, and model replicas give feeds exactly 80%, where 85% is promised.
No setting passed either check, and none was tried against a steady load that fits, so the rate is not kept.

- **The flood's first two seconds fail both checks by themselves.** They are over 1% of its samples, and a price's p99 in them was 1.1 to 2.9 s in all seven runs that recorded it. No rule for a limited shard reaches them: the limit starts at 3 s of work.
  A slow start for feeds was [tried later](storefront-faults.md), without this rate, and not kept.
- **It was a wrong guess that the apply thread's time stands for the machine's.** Applying took 0.4 of the indexers' 3.2 cores, and at 88% the cores were still nearly full. Even at 50%, queries were at several times their usual p99.
  A rate that is to leave cores free must follow inverting and merging too.
