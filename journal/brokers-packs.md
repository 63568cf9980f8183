# The brokers' log in the bucket

**The problem.** With every broker lost, `recover` went back to the indexers' last snapshots, up to 5 minutes old, and the log's history on brokers was gone. A plain log kept nothing.
The aim was to lose at most a minute, by default, without slowing the writes. The first was met, and the others were not.

## Who copies

Only the last option was built.

| Option | Cost |
|---|---|
| Drain each segment when it ends | One stays open for up to an hour. Rolling every 30 s would put 1.5 million segments in the metadata |
| The writer keeps its blocks until they are stored | 30 s of 200 MB/s is 6 GB of heap, and an outage of the bucket needs a second way |
| The writer reads them back, as first planned | Each byte crosses the writer's loop twice more, and its position needs commits |
| **The object-log services read them from the brokers** | They are idle while shards are on brokers. Writers already tell the metadata how far they have released, so nothing on the write path changes |

A shard has a turn every 30 s, at its own phase, and gets packs of up to 8 MiB. They hold only released blocks, so they need no fence, and their keys are the only record of progress.

A rebuild that accepts a loss takes the longer of a segment's packs and what is left on brokers. The segment moves to the backend `objects` under its own id, so nothing is copied back. Without an accepted loss, packs are not looked at.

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

The brokers' threads that read took 0.23 cores in the first run. The target for the p99 is 25 ms, so **the setting is off by default**. We did not find out whether the brokers' reads or the store's syncs on the same disk slow the writes. With a bucket on other machines it was not measured.

## What the simulator showed

Every second disaster seed has the setting on, and checks that no gap takes a write that a listed pack holds.

- That check first counted every stored pack, and failed: a listing may be late, and the newest pack was not in it. Finding packs by GET would need one key for each start, and two services may end a pack differently. So a store whose listings are later than the operator loses that much more.
- The check that a segment has one backend for ever now allows this one move.
- With the setting forced on, 2 of 471 scripted tests fail, and both assert a loss that it prevents. `OldBrokerDisksTest` expects a gap where a pack has the write, and `RecoverablePointTest` an age that grows. Each has a twin with the setting on.

## What is left

- Brokers still keep the whole retention. To free them after two hours, packs must first be read back, as the object log's own are. Then one commit can move an ended segment as a rebuild does, and `BackendRegistry.fate` must call it dead for brokers.
- Declaring two brokers lost in a running cluster does not use the packs.
- A backlog is copied at full speed, four shards at a time in each service.
