# Faults at the brief's number of nodes

## The question

One machine cannot run 40 writers and 120 indexers under load, and it cannot lose power. On 0.7.0 a power loss kept writes away for 61 to 70 s and searches for 340 to 728, the metadata had repeated elections with no fault, and a zone needed 10 minutes to turn green.
hang-2000 to 2003 have been fixed since. What is left, and why? The aims are 45 s for writes, 90 s for searches, no election, and green 60 s after a zone's return, with no failed query at the others.

One short run is to trace the causes, and a second is to judge the fixes.

## Method

71 virtual machines with 255 cores, in three zones, ran 197 nodes with TLS and default heaps: 120 indexers (four on each machine of four cores), 40 writers, 12 brokers, 9 object-log services, 5 members, 2 coordinators and 9 bundled stores with S3's latency.
There were 256 shards, 40 partitions of 3, and a retention of four minutes. Tunnels joined the machines and used their cores, and processors differ by up to two times. **An indexer had one core, so a cold one is starved.**

`bench` sent 50,000 writes and 300 queries a second for a retail catalog. Beside it, a probe that shares no code with it added to counters in every shard through each zone's gateways, and checked each get and search.
A power loss drops what was not synced. The machines were first cut off from each other, then lost power within 5 s, and their nodes all started at once, 6 s after the cut. Times count from the cut.

## The first run, at 7a1bde20e

It took 21 minutes and about 90 core-hours. The probe's counters and keyed bulks were exact at the end, and no answer was wrong. `bench`'s own comparison with the log was not waited for.

| Event | Result |
|---|---|
| No fault, for six minutes | No election. But shards left a slow writer 21 times, and went back |
| Power loss everywhere, in mid-switch; new fields follow | `bench`'s writes were back after 35 to 45 s, and a request to every shard after 56, 61 and 106. **Searches were away for 431 s, and returned only after the load had ended** |
| A zone loses power for 35 s, in mid-switch | At the other zones, writes waited 3.4 s at the loss, and up to 7.9 s at the return. Gets waited up to 6.9 s. Green 80 s after the return |

**The guess was wrong.** We took the replay from snapshots for the cause, since no indexer syncs its files. It is only the trigger.

- While no copy served, each search asked all copies of all partitions again and again, and then through detours too. 200 queries a second became 17,000 packets a second at each indexers' machine.
- In the profile of a copy that was five minutes behind, 88% of the samples refused, forwarded or resent searches, and 1% applied writes. Loops ran so late that 13 to 42 indexers counted as down at any time. So no copy caught up, and the searches went on.
- An indexer listened 47 s after its start, since its warm-up ran beside the restore.
- Writers that all start at once were condemned about 50 times for not reaching a backend, while their connections were still being made. At the zone's return, shards went back to cold writers 13 s after their start.

The script that makes new fields gave up on one append after two minutes, and then counted 388 of its 400 documents. That append was never acknowledged.

Setting `partitions=40 replicas=3` under the load took two minutes, with no failed request of the probe's.

## The second run, with the fixes

It took 23 minutes and about 100 core-hours, on other machines of the same sizes. Their hosts stole more: 20 to 45% of one writers' machine throughout the last fault. Each event ran once, so **the two runs are no controlled comparison.**
It began at 07ac7824a. That commit's warm-up waited a minute at every start ([hang-2760](bugs/hang-2760.md)), which this run showed. It was mended meanwhile, and the nodes returned from a second power loss on c6795951d, with a second catalog beside the first.

| Event | Required | First run | Now |
|---|---|---|---|
| No fault | No election | None in six minutes | None in about eight |
| Power loss everywhere: a request to every shard | 45 s | 56 to 106 | **39 to 41** |
| A `_bulk` with a key, which needs a replica for its outcomes | | Not counted | 65 to 88 |
| Searches | 90 s | 431, and only without load | **135 to 137, a miss.** They came back under the full load |
| The same with the late warm-up: writes, and searches | | | 86 to 103, and 150 to 155 |
| A zone returns: green | 60 s | 80 | **139, a miss** |
| The longest write at the other zones: at the loss, and after the return | | 3.4 and 7.9 | 12.2 and 13.5 |
| Queries at the other zones | None fails | Slow for 40 s | **Some failed,** and none was answered for 16 s |

The zone's switch was to brokers in the first run, and to objects in the second. There the metadata also had six terms in 6 s, 73 s after the zone's return. [hang-2004](bugs/hang-2004.md) and [hang-2011](bugs/hang-2011.md) have the traces.

Nothing was lost or wrong. `bench` found its 31.6 and 24.7 million acknowledged writes in the log once, at their positions. Both indexes equalled their replay, and all copies of the 256 shards agreed.
Its first load judged `switches_converge` broken, since it did not know of the order. The probe's counters and keyed bulks were exact, as were the counts after new fields and swaps.
