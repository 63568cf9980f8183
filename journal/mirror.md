# A mirror in another bucket

## The problem

After two hours the bucket has the only copy of the log. A tester (a model) improvised a second region with `mc mirror`, edited addresses and `recover --accept-loss`.
That lost 3,275 acknowledged documents, and nothing could say which. [The runbook](../docs/operating/runbook.md#survive-the-loss-of-a-region) has what was built; the code starts at `core/archive`, package `mirror`.

## What is copied

The plan was to copy the bucket's objects, each after what it depends on, and to run `recover` on the copy. Only the second option was built; the first was weighed by reading the code.

| | Copy the objects | **Read the released log, and pack it again** |
|---|---|---|
| Finding what is new | List the bucket every few seconds. A listing proves nothing, so each mark needs `move-bucket`'s audit of every table | The chains, and one question to each shard's writer |
| Cleanup and compaction | Delete under the copy. A block travels up to three times: shared object, window, pack | Do not matter, since any backend reads any segment. A block travels once, and again if its small packs are joined |
| Lag on brokers | The spare packs' 30 s, and no copy at all under `archive=off` | The same as on objects |
| Added backends, or an outage of the own bucket | Not covered | Covered |
| Where a promoted log ends | Where a rebuild finds it, so a late put of the old cluster counts | At the mark |
| Requests | One put for each object, whatever the number of shards | One put and one get for each busy shard and period. So the period grows beyond 250 shards, to stay under 85 puts a second |
| Bytes between regions | Compressed | Not compressed, as spare packs are not |

No new way of copying was added. The packs are [spare packs](brokers-packs.md), stored and joined by the same classes, and a promoted cluster reads them as such. Snapshots go through `BucketCopy`, as in `move-bucket`.
The marks are an [archive](../docs/internals/archive.md) of their own, with its claims, skips, images and patches.

`move-bucket` was to become a mirror and a handover, with no restart. It still copies the log object by object, but [nodes now follow it](following-a-move.md).

## A round

One service of `objects` holds a claim in the metadata. Every 3 s it

1. notes the cluster's time, and reads the metadata;
2. asks each shard's writer how far it has released, and has a later read confirm the owner;
3. packs the log up to there, and reads each pack back. Busy shards are dealt among all services;
4. stores a **mark**: that state, those ends, and the snapshots that are whole in the mirror;
5. looks for the fence, and commits the time of step 1. Health's lag is the age of that time.

| Question | Option | Verdict |
|---|---|---|
| Which comes first | The ends, then the state | A reindex could have swapped its alias, while its last writes lie beyond the ends |
| | **The state, then the ends** | Chosen. It is what `recover` handles already. If a name changes in between, the round starts again, twice at most |
| A shard without a writer | Mark the others | The state's jobs and consumers may be beyond that shard's end |
| | **No mark** | Chosen. The lag says so, but one stuck shard holds up all |
| A large snapshot | The mark waits | Minutes of lag at each upload |
| | **The mark names the last whole one** | Chosen. Cleanup keeps the log from there, and no gap may lie between the two |
| A dead mirror | A consumer that never expires | It fills the brokers |
| | **A hold that lapses after 15 minutes** | Chosen. Safety needs no hold: a mark is a state that the cluster had, so what was trimmed is in its snapshots. The hold only lets a slow copy finish |
| The bucket's keys | In each service's files | An edit on every host |
| | In the metadata | They would be on every disk and in the first bucket |
| | **There, encrypted with the nodes' secret** | Chosen. The holder encrypts them again while that secret is changed. Marks leave them out |

## The fence

`promote` stores the fence and then reads the last mark. A keeper stores a mark and then looks for the fence. So whatever the lag has promised is found.

A cut-off cluster can still put and delete, so neither may count:

- The promoted chains end exactly at the mark, and nothing is searched for. After a gap comes an empty segment of a fenced incarnation, which an ordinary takeover handles.
- A keeper deletes only what no later mark can name: packs of segments that a committed mark calls dead, packs inside a longer one that is listed, and snapshots' objects that a later state had dropped before that mark. It lists first and looks for the fence second, so it never sees a promoted cluster's objects.

The mirror has a folder of its own, with a random name, which becomes the new cluster's folder and its nodes' id. So the way back can use the first bucket again.
I meant to change the cluster's id too, but snapshots carry it. So `status` keeps the old one.

The old cluster is not stopped by the fence, only told. That allows a drill beside production. Since 0.8.0 a failover [stops it](bugs/loss-2004.md).

## What the lag cannot know

A step back of the date once [lowered it](bugs/wrong-1622.md). A bucket that loses objects [makes it wrong](bugs/wrong-1621.md) until that is seen. An emptied one is seen at the next mark, and a single object within two listings of its shard, which is 10 minutes at most. The lag is then void until all is copied again.
At first `promote` read nothing back, and a damaged snapshot was copied as it was. That [lost data](bugs/loss-2002.md).

## Measured

Real processes: 10 nodes with 16 shards, two MinIO servers and the client, all on three shared cores, at 250 to 500 writes a second. Health was read five times a second.

| | |
|---|---|
| Lag on brokers, median and most in 15 s | 2.0 s, 3.3 s |
| Lag on objects | 2.0 s, 3.3 s |
| An append on objects, median, and with the mirror's server paused for 30 s | 84 ms, 80 ms |
| `promote` under load, and `up` until green | 3.8 s, 25 s. A new cluster's first `up` took 32 s |
| Writes acknowledged before the printed instant, and found at their positions | 31,040 of 31,040 |
| Another run, with six nodes killed and a switch in 29 s: the most lag, and the promised writes found | 4.3 s; 12,880 of 12,880 |
| The way back, from the last write until green | 26 s, with all 35,180 writes |

| Another run, with a plain log on brokers and two services | |
|---|---|
| The first copy of 500 MB | 5.0 s, and 5.7 s of the services' CPU |
| Lag at 20 MB/s, median and most in 20 s | 2.5 s, 4.1 s. The services used 3.3 s and 2.9 s of CPU |

So plan a core for each 65 MB/s. Each figure is of one run. Nothing was measured against S3, across regions, or beyond these rates.

In the first run, a switch and a writer's restart took about 35 s together, right after the mirror's server had been resumed. Writes went on. The same steps took 11 s when repeated, and the cause is not known.

In the simulator, 150 seeds promote under faults of processes, links and the mirror's bucket. One failed, as told below. Another 23 passed with the usual faults of disks, fleets and one clock added, which the committed trial lacks.

## Wrong guesses

- Closing the client of a bucket that had just been tried logged errors from the SDK's threads. It now closes when idle.
- A region of one blank stopped the service that tried it: the SDK refused to build a client, and closing that threw. Such a file is now refused, and closing tolerates it.
- `promote --accept-loss` first kept the mark's ends, so a shard whose last pack was lost would have waited for ever. The lost part is now a gap.
- The promoted state kept a request's hold on a name, under its old node. Seed 9,000,000,126 showed that, once the trial checked that no key names an old node.
- One seed's old cluster did not finish a drain in two minutes. It was slow and not stuck: 39 segments of one shard, at 8 in 30 s under late listings. The trial now waits for as long as a drain gets on.
