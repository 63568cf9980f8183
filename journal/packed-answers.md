# Sources that travel packed

## The problem

[At full size](where-the-time-goes.md) indexers sent gateways 1.7 GB/s, seven times the log's bytes. It arrives on the writers' machines, where the network took more cores than the nodes.

These are counts from the simulator, in KB for a search of the storefront's mix with 20 hits, over 600 searches of 20,000 and 32,000 retail products. Filters named a department, so that pages were full.

| | 3 partitions, before | After | 16 partitions, before | After |
|---|---|---|---|---|
| Sources: 30.5 and 64.3 of them | 54.5 | 24.4 | 115.7 | 52.7 |
| Buckets | 1.5 | 1.5 | 7.5 | 7.5 |
| Hits without their sources: 45 and 111 | 1.0 | 1.2 | 2.5 | 2.9 |
| Formulas and statistics | 0.4 | 0.4 | 1.9 | 1.9 |
| **All answers,** with 0.2 and 0.3 gets | **57.9** | **28.0** | **128.6** | **65.9** |
| Requests | 1.0 | 1.0 | 5.3 | 5.4 |

The client's reply has 37 KB. The limit is 20 stored sources and their keys, or about 18 KB. So it was a wrong guess that formulas and buckets matter: sources were nine tenths.

## Options

The figures of those that were not built are arithmetic, for 16 partitions. By the run's counts a further request costs about as much as 9 KB do.

| Option | Sources, KB | Further requests | Searches with a second round | |
|---|---|---|---|---|
| Four whole sources from each | 116 | 0.2 | 13% | As it was |
| None, and a round for the winners | 36 | 11.5 | All | The requests cost more than the bytes saved |
| Two, and gets for the rest | 62 | 2.7 | About 90% | No better than the next row, and slower |
| **Four, as they are stored** | 53, counted | 0.2 | 13% | Chosen |
| Three, as they are stored | 41 | 0.7 | 45% | It saves a tenth more in all, for a round |
| Compressing each answer by itself | | 0.2 | 13% | Writing takes [15 to 28 µs a text](token-texts.md), so over 1 ms a search |
| For hits that all tie, only those whose hash is likely to make the page | 46 | 0.2 | Fewer | It serves only searches with no score and no sort. Not built |

A stored text is the codes of a [table of tokens](token-texts.md), so the indexer now decompresses nothing, and the gateway only what it shows. The source comes from the view that matched, as before.

**Each request lists the tables that its gateway has,** and any other source comes whole. So a table that is lacking, forgotten or new costs bytes, and never a round or a failure.
One request in 16 to a partition may bring one table, of about 20 KB. That bounds the waste where tables change faster than they are used. Fetching a table on a miss would have needed a way out for one that a merge has dropped meanwhile.

## On real processes

Three indexers with a partition each and two gateways ran on 7 cores, with 150,000 products, 6,000 writes and 700 queries a second. The retention was 60 s, so tables kept changing. These are the last 30 s.

| | Answers, MB/s | Gateways' cores | Indexers' loops | Search workers |
|---|---|---|---|---|
| Before, one run | 22.7 | 0.45 | 0.49 | 0.75 |
| After, two runs, the second under a profiler | 11.6; 11.4 | 0.52; 0.47 | 0.50; 0.47 | 0.67; 0.71 |

So the bytes halve, and on loopback the gateways gain nothing and may lose a little: unpacking is 4.7% of their samples. In the first run with the change, threads that it does not touch were 8 to 28% dearer too.
Both builds refused searches while they were cold, so these runs say nothing about waits.

## What it costs

- A gateway unpacks the page on its loop, at about 2.6 µs a source. It keeps up to 32 tables of 32 KB for each partition, and an eighth of what one search may reserve in all. A table goes once it has been unused for 30 s and searches go on.
- A request has 10 more bytes for each table. A gateway's warm-up does not run this path.
- Nothing is gained for texts that are stored by zstd, segments with under 256 KiB of text, pages past 100 hits, filtered sources, or hits with highlights or other details. Real texts keep half of their size, where these keep 0.39.

Answers that crossed zones cost $23,000 a month in that run, so by arithmetic this saves about $11,000 of those.

## What stands in the way

Answers are still 3.7 times the limit at 16 partitions, and 1.6 times at 3. The rest is the 44 sources that lose, which only a second round can spare, and it costs about what it saves.

The loops' own work is flat. These are shares of Java samples at full size, which leave out the kernel and TLS. None was changed.

| Loop | Step | Share |
|---|---|---|
| An indexer's, 0.53 cores | Encoding answers. On a worker it would cost the same, and workers are what is short | 12% |
| A gateway's, 0.55 cores | Decoding answers; encoding the request for each partition; parsing it | 6%; 6%; 6% |
| | Ordering replicas; wording the reply, with its one copy of the sources | 5%; 4% |
