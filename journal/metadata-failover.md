# A metadata leader that is cut off, and the order of timeouts

## The problem

Heartbeats and commits went to the leader alone. Cut off from the writers, it judged them all down and took none of their commits, for as long as
the fault lasted. Losing the leader's zone cost an election (600 ms), a grace (300) and a silence (700) in turn. A leader whose fsync took 450 ms kept
leading, and every get waited for it.

A new liveness check showed how general this was: one partition stands for 16 s, and a shard must take writes if some writer reaches what it needs.

| Commit | Seeds | Failed | Waited over 1 s |
|---|---|---|---|
| a893759, the check alone | 300 | 19 | 29 |
| With the changes below | 300 | 8, all a writer cut from the producer | 16, all a writer cut from a backend |
| 69ba7a2c, with ownership that follows progress and the client's detours | 800 | 0 | 1 (1,013 ms) |

It also found a fault that no list had: a writer that is heard and hears nothing kept its shards for 6 s.

## Options

| Option | Why not, or why |
|---|---|
| A leader that hears no writer steps down | It needs a rule for "enough writers", and the next leader may be cut off from others. Not built |
| A heartbeat goes to the leader, and after a silence through a follower | No more traffic. But the hedge's delay adds to every silence, and a new leader has heard nobody, so it still needs a grace. Not built |
| **A heartbeat goes to every member. The leader asks its followers about a node that is late, and followers pass requests on** | Each member gets what the leader alone got before. The election and the silence overlap, and the leader's own links no longer matter |

Heartbeat answers used to carry patches, which would now have come three times. They carry the version, and a node fetches what its feed does not bring.

For a limping disk, the leader transfers its leadership, and does not just fall silent, which would cost an election. Followers report their own
flush times, so it does not when all disks are slow. With 450 ms added to each member's fsync in turn, the median get took 3 ms.

## Numbers

The longest wait in ms, simulated, with the cut in mid-switch and S3's latency: 40 seeds of each, at about 8d6309b8.

| Cut off | Switching to brokers | Switching to objects | Its return |
|---|---|---|---|
| The leader, from the writers | 3 | 149 to 191, as with no fault | Up to 210 |
| A zone | 326 to 732 | 663 to 1,040; two seeds over 1,000 | Up to 266 |
| The leader's zone | 322 to 758 | 492 to 1,028; two seeds over 1,000 | Up to 276 |

What passes a second is probably the tail of several calls to the store in a row; that was not traced. The test in the repository uses a quick store.
On real processes and a busy machine, at 30,000 writes a second, with the leader cut from the writers in one switch and frozen in the next, the longest wait was 320 ms.

## What went wrong

- Object-log services first got the writers' 400 ms too. With every loop 90% busy and work at 20 times its typical cost, a burst of calls to the bucket got them
  judged down. Their callers leave them by their own verdict, and a lost zone cost about the same with 700 ms, so they have that, unless their zone has lost its writers. At that cost one was
  still judged down once in five minutes; the test uses 5 times, at which a simulated hour moved nothing.
- A follower that had batched reads for its leader stopped with a null pointer if the leader went within those 2 ms. No seed found it; a restart of 58 real nodes did.
- The first resend of a lost request came after a second, and a test of lost answers failed. A silent member is now asked again after 400 ms, while its first attempt stays open.

## A cold start

Every process was killed, and all were started with `run` at once, on one machine of 32 cores with a load of 30 to 100 from other work.

| Cluster | A writer listens, s | A request to 1,000 keys is acknowledged, s |
|---|---|---|
| 17 nodes, 256 shards, brokers | 3.0 to 3.4 | 4.0, 4.9 |
| The same on objects, on 8 of the cores | 2.7 to 3.6 | 5.6, 6.4 |
| 16 nodes, 4,096 shards | 4.1 to 4.3 | 7.8, 8.3 |
| 58 nodes, 4,096 shards, heaps of 1 GiB | 12.4 | 27 |

Nothing was changed for these, and they say little about machines with cores of their own. No member ran out of memory.

A node now refuses after 1 s, not 1.8, in its first 10 s of writes, because the late answers of earlier runs were up to 0.85 s past their deadline.
The outside check's `power` then passed once, on 6 cores, with 1.43 s at most. It failed once, beside a second cluster at a load of 70 to 90: one indexer
gave five late 503s, the latest after 2.85 s, having sent nothing at all for 1.6 s. The cause of that stall was not found. In the run that passed, no pause
of a JVM reached 0.33 s.
