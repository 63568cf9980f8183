# The brokers' log in the bucket

**The problem.** With every broker lost, `recover` went back to the indexers' last snapshots, up to 5 minutes old, and the log's history on brokers was gone. A plain log kept nothing.
Brokers also needed disks for the whole retention. The aim was to lose at most a minute, and keep two hours on brokers, by default and without slowing the writes.

## Who copies

Only the last option was built.

| Option | Cost |
|---|---|
| Drain each segment when it ends | One stays open for up to an hour. Rolling every 30 s would put 1.5 million segments in the metadata |
| The writer keeps its blocks until they are stored | 30 s of 200 MB/s is 6 GB of heap, and an outage of the bucket needs a second way |
| The writer reads them back, as first planned | Each byte crosses the writer's loop twice more, and its position needs commits |
| **The object-log services read them from the brokers** | They are idle while shards are on brokers. Nothing on the write path changes. Going by the metadata alone for what is released was [wrong](bugs/wrong-150.md), so they ask the writer too |

A shard has a turn every 30 s, at its own phase, and gets packs of up to 8 MiB. They hold only released blocks, so they need no fence, and their keys are the only record of progress.

A rebuild that accepts a loss takes the longer of a segment's packs and what is left on brokers. The segment moves to the backend `objects` under its own id, so nothing is copied back. Without an accepted loss, packs are not looked at.

## Leaving the brokers

| Question | Chosen | Against the other way |
|---|---|---|
| When is a pack read back? | Just before its segment moves | At its put, an hour's rot goes unseen, a restart forgets the result, and a short retention pays for nothing |
| When do brokers delete? | Once the move is in the metadata's archive | A rebuild could use packs in every recovery, but a late listing would then make a shard wait that had lost nothing |
| A quiet shard's packs, one for each turn | Those under 1 MiB are copied again as one | 256 shards would keep 1.5 million objects for 48 hours, which is all that a bundled store suits |
| A damaged pack | Its range is copied again, and it stays | Another service may have moved the segment meanwhile, and this one's read may be what was wrong |
| Does `broker_retention` shorten segments? | No | 4 s beside a retention of 48 hours would put 11 million in the metadata |
| A lone bundled store | Gets packs, and never replaces brokers | One disk's loss would take acknowledged writes |
| What users see | Another segment name | Programs may check that a name has one backend |

Three things could have made it more than a minute. An heir began each shard's period anew, so phases now go by the cluster's time. A failed turn is now repeated after 5 s.
And four turns at once cannot serve 4,096 shards at S3's latency, so 24 run, within the memory of four full packs.

Under a retention of 5 s, a turn would copy up to 9 s of log that cleanup then deletes. So below 30 s a turn copies nothing if all that the last one saw is gone, and looks again after 15 s.

## Measured

50,000 writes a second of the storefront's mix into 256 shards, with three writers, brokers and services and no indexers. All ran on 8 cores and one disk, with the generator and the bundled store. Other work used that disk too.
The p99 is that of seconds 34 to 66, when every shard has had a turn. The cores are those of the whole run.

| Three runs each, alternately | Without | With |
|---|---|---|
| p99, ms | 18.2, 17.4, 13.6 | 33.0, 25.6, 25.8 |
| p50, ms | 6.3, 6.3, 5.2 | 6.2, 7.2, 7.3 |
| Cores of the brokers | 1.80, 1.65, 1.62 | 1.82, 1.94, 1.77 |
| Of the writers | 1.22, 1.04, 1.06 | 1.18, 1.24, 1.02 |
| Of the services and the store | 0.35, 0.31, 0.32 | 0.55, 0.57, 0.54 |
| Puts and listings a second, with the first listing of each shard | 1.8 | 16, 16, 14 |

The brokers' threads that read took 0.23 cores in the first run. The target for the p99 is 25 ms, so the setting was at first off by default.

To tell the reads from the disk, we then put every folder in memory: `log-path.json` at 80,000 writes a second (41 MB/s) with a retention of an hour, on 8 cores of their own in a busy machine.

| Three runs each, alternately | Without | With |
|---|---|---|
| p99 of seconds 30 to 55, ms | 19.2, 14.1, 18.3 | 14.7, 17.9, 23.4 |
| p50, ms | 5.8, 5.0, 5.2 | 5.2, 5.6, 6.2 |
| Cores of the brokers' threads that read | 0.04, 0.05, 0.04 | 0.21, 0.20, 0.21 |
| Of the service and the store | 0.28, 0.26, 0.27 | 0.49, 0.52, 0.52 |

So the reads cost the brokers 0.4 cores for 100 MB/s, and the p99s overlap. That points at the shared disk in the first table, but does not say whether its reads or the store's syncs matter.
One pair at 150,000 a second, on a disk that other work used heavily, gave 85 and 99 ms. A bucket on other machines was not measured.

`log-path.json` itself has a retention of 5 s, so next to nothing is copied. On 32 quiet cores its brokers took 2.38, 2.27 and 2.28 cores with the setting, and 2.42, 2.25 and 2.32 without.
That build stalled either way, so its p99s say little: 278, 174 and 36 ms with it, and 39, 137 and 392 without. With the stall fixed and the setting on, they were 18.5, 15.4 and 15.0.

| One run each | Without | With |
|---|---|---|
| Crossings of zones for each byte, with a service in each zone, which reads that zone's broker | 2.86 | 2.86 |
| Moving: a consumer that is 98 s behind 40,000 writes a second catches up, with S3's latency | From brokers, 14 s | Mostly from the bucket, 28 s |
| The writes' p99 before that, on the busy disk, with a segment for each shard every 20 s | 103 ms | 156 ms |

## What the simulator showed

Of eleven seeds, five move each segment as soon as it ends, and three have the setting off, as has every other seed with disasters. Those check that no gap takes a write that a listed pack holds.

- That check first counted every stored pack, and failed: a listing may be late, and the newest pack was not in it. Finding packs by GET would need one key for each start, and two services may end a pack differently. So a store whose listings are later than the operator loses that much more.
- The check that a segment has one backend for ever now allows this one move.
- Four scripted tests assert a loss or an age that the default now prevents, and turn it off.
- Two seeds failed for their judges. One destroyed every broker's copy of a block and wanted a shard that is not green, but a pack had saved the block; it must now read it. The other looked for a segment on objects only on brokers' disks.

## What is left

- Declaring two brokers lost in a running cluster uses the packs only for ended segments, once they are due to move.
- A backlog is copied at full speed, four packs at a time in each service. Shards that began together also move together, once an hour.

## A broker waited for ever for a segment that had moved

In the simulator's seed 136, a restarted broker never became ready. Between two of its looks at the metadata, a segment went from announced to moved, so no change named the brokers, and it still took the segment for open.
`BackendRegistry` now reports that one as dead too. It takes a `broker_retention` near zero, or a broker that hears nothing for that long. The seed is its test.
