# Waits under faults, on real processes

The designs for [ownership](ownership-follows-progress.md), [takeovers](announced-segments.md) and [windows](object-windows.md) had run only on a saturated machine.
"Pinned" below is 20 cores of a machine whose other 12 were overloaded. "Apart" is a machine of 32 cores whose host kept it waiting for 29 to 230 CPU-seconds a run,
where 20 is the most that we trust. Every run kept every promise about the data.

## A switch that bounced

On real machines at 100,000 writes a second, with a median of 183 ms on objects, writers left the store as slow 17 times in 30 s. So did five of six writers in `catching-up.json`
with 4,096 shards. One block that waited 550 ms was enough.

| Option | Against it |
|---|---|
| Leave only if most shards are late | One slow service of three would keep its shards waiting for over a second |
| Learn the usual wait from the first writes | A brownout in mid-switch would be learned as usual, and never left |
| Wait as long as the promise allows: 800 ms, and still 550 if nothing is confirmed (chosen, `90626902`) | A brownout costs 899 to 928 ms, where it cost 654 |

A simulated store three times as slow as S3 from its first write bounced in one seed of six with 551 ms, and in none with 800. A store whose first waits pass 800 ms is still left.

## A leader whose links heal

The logs of one run showed three writers losing all their shards to the fourth, just as a cut between the leader and the writers ended. The first to answer again looked like
the only one that could be called. It is now no heir for 400 ms.

## Figures

`worst-day.json`: the longest wait in ms. The limit is 1,000, and 4,000 for the last. `37643c4b` is `90626902` before a rebase.

| Commit | Cut-off writer | Cut-off leader | Frozen service | Frozen writer | Brownout | Held takeover |
|---|---|---|---|---|---|---|
| `5ddfd840`, pinned, two events a run | 931 | 321 | 580 | 601 | 654 | 3,725 |
| `37643c4b`, apart | **1,105** | 184 | 590 | 616 | 899 | 3,742 |
| The same | **1,106** | 189 | 536 | 558 | 928 | 3,717 |
| The same | 932 | 260 | 530 | 580 | 922 | 3,695 |

The cut-off writer's shards moved after about 500 ms. We guessed that the rest was the heir's first segment, which opens on the cold target with no lead-in.
A trial in which the heir began on the old backend gave 1,357 and 1,013 ms, pinned, and was dropped. The cause is not known.

`catching-up.json`, pinned. The limits are 1,000 ms, 300 ms and 25 s. With 4,096 shards the longest waits follow the writer's death, and the generator ran 30 to 43 ms late at its p99.

| Commit | Shards | Longest wait | p99 | Catching up, s |
|---|---|---|---|---|
| `5ddfd840` | 4,096 | **1,296** | **815** | **39.5** |
| `37643c4b` | 4,096 | **2,413** | **1,259** | **45.3** |
| `37643c4b` | 256 | 748 | **420** | 12.9 |

In the first of these, the writers fell back to the brokers 11 s into the catching up. In the second they stayed, which may be part of why it is worse.

`bad-day.json` passed at `5ddfd840`, pinned: a longest wait of 494 ms, 231 ms for the worst shard's p99, and 9.1 s to catch up.

`one-machine.json`. No run met the 25 ms for the p99 on brokers.

| Commit | Worst shard's p99, to objects | And back | p99 on brokers | Queries' p99 | Cores |
|---|---|---|---|---|---|
| `5dd18ee`, apart | 233, 304, 251 | 178, 220, 200 | 84, 64, 69 | 112, 87, 89 | 16.5 to 16.7 |
| `5ddfd840`, apart, in turns with those | 260, 218, 249 | 181, 233, 218 | 65, 72, 71 | **192, 176, 143** | 15.7 |
| `37643c4b`, pinned | 252 | 253 | 70 | **435** | 14.3 |

In the last, 0.57% of the queries failed, and the worst second's writes took 1,512 ms to be visible.

## Zones on real machines

One run at e6773097, on [a quarter of the full cluster](search-tier-on-machines.md) with 100,000 writes a second, 30 indexers and a slow consumer. Two zones in turn were cut off for 15 s, each just after a switch
was ordered. The generators and the store still reached every zone. All 11 million writes were checked, and every promise was kept.

**The longest wait was 4.8 to 5.5 s** in the four generators, against a target of 1 s, and 0.4 to 0.5% of the queries failed. The first switch ended in 4.5 s, and the second only when its zone returned.
We did not find which of the four events cost the most. A zone held a third of the brokers and services, and clients that still reach a cut-off writer are a harder case than the simulator's.
