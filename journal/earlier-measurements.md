# Measurements of earlier releases

[Performance](../docs/performance.md) has the figures of today's release. A **goal** is a target that the project set itself, and **bold** marks a miss. Runs are listed in
order, the worse ones too. Unless another command is given, a figure comes from `./shardlog bench scenarios/FILE`, which
[checks every write](../scenarios/README.md#promises). No run lost, doubled or reordered an acknowledged one.

[Release 0.3.0](#release-030) · [One machine](#one-machine) · [Beside OpenSearch](#beside-opensearch) · [Each interface](#each-interface) · [Many machines](#many-machines) ·
[30 TB of history](#30-tb-of-history)

## Release 0.3.0

These figures are of `e6773097`, or of a commit shortly before it. **The later sections were taken before its search tier and failover, and have not been repeated.**

`whole-database.json`'s load, on an idle machine like A, alternating with 0.2.0. Times are in ms. Queries wait twice as long here, probably because gets share a lane with the applying of a wider partition.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Worst shard's p99 across its switch to objects | 186, 166, 179 | 187, 176 |
| The same, back | 182, 179, 169 | 190, 178 |
| The same measure on objects with no switch | 186, 183, 186 | 184, 189 |
| Until searchable, worst second's p99 | 480, 501, 522 | 836, 802 |
| Query p99, from 25 s on | 31, 29, 29 | 15, 15 |
| Cores of all nodes | 12.2, 11.4, 11.9 | 12.4, 12.5 |
| Checks passed, of 12 | 12, 12, 12 | 12, 12 |

| Searching | Goal | Result | Method |
|---|---|---|---|
| CPU of a search of 2.5 million products | | Text a ninth of what it was, facets a twentieth, filters a quarter. **A lone range, count or sort takes up to 3.4 ms, and up to 13 times as long as before** | [One process](one-pass.md) |
| CPU of a write | | A `set` a tenth of what it was. **A bulk load takes 1.45 times as much** | [One process](partition-store.md) |
| A new price is searchable, p99 | 50 ms | 32 ms, at only 25,000 writes a second | [One run](followers.md) |
| 24 indexers on 32 cores, with 60,000 writes and 1,000 queries a second: query p99 | 50 ms | **297, 140, 241**, with no failed query | Three runs on a machine like B |
| The same: until searchable, worst second's p99 | 1,000 ms | **1,392**, 961, **1,043** | |
| The retail catalog on one machine | 200,000 writes and 5,000 queries a second | **Not held.** 20 cores took 40,000 and 1,000, with a query p99 of 234 ms | [One run each](search-tier-under-load.md) |
| A quarter of `full-size.json`, on 23 machines | Every check, on 10 indexer cores | **5 of 12, on 55 cores.** The query p99 was 1.5 s | [One run](search-tier-on-machines.md) |
| The same with 5 million retail products and 12,500 queries a second | Every check | **Not held:** the indexers fell minutes behind | The same |

[The race with OpenSearch](#beside-opensearch), on 500,000 documents, ran on three machines of 8 cores, which each server shared with the client. OpenSearch finished the searches on only one of them.

| | Goal | shardlog | OpenSearch |
|---|---|---|---|
| Bulk load, thousands a second | Twice | **23, 31, 28** | 15, 21, 25 |
| Skewed updates, thousands for each core-second | 10 times | **30, 35, 30** | 3.5, 4.6, 3.8 |
| Search p99 under updates, ms | Half | 6.4, 6.2, 5.7 | 136 |
| Get, median, ms | No slower | **2.1, 2.3, 2.1** | 1.3 |

The longest wait of a write when something fails in mid-switch has a goal of 1 s. [The journal](waits-under-faults.md) has the method and each run.

| Fault | Longest wait, s |
|---|---|
| A writer is cut off from both backends | 0.9 to **1.1** |
| The metadata leader is cut off from the writers | 0.2 to 0.3 |
| A writer or an object-log service freezes | 0.5 to 0.6 |
| The store is slow and failing | 0.9 |
| A writer freezes while seals are held for 3 s; the goal is 4 s | 3.7 |
| A writer and a service die while consumers catch up; the same with 4,096 shards | 0.7; **1.3 to 2.4** |
| A zone is cut off and returns, on 23 machines | **5.5** |

## One machine

Machines A and B were virtual, each with 32 cores (AMD EPYC), 125 GB of memory, one disk and JDK 25. They ran the whole cluster and the
load generator, and nothing else. Their hosts had other tenants: on A the same work took up to 1.7 times the CPU from one hour to the next, and B was slower. So
compare only runs that alternated. Unless they say otherwise, figures are from A, at `da75f67` or within the few commits after it.

"S3's latency" is imposed on the bundled store: PUTs of 80 ms at p50 and 250 ms at p99, plus 10 ms a MiB, and 0.1% of errors.

### The switch, in the whole database

`whole-database.json`: 256 shards, 100,000 writes and 1,000 queries a second, to objects with S3's latency and back. Times are in ms.

| | Goal | Five runs | Median | Release 0.1.0, three runs among them |
|---|---|---|---|---|
| Worst shard's p99 across its switch to objects | 400 | 193, 208, 189, 185, 209 | 193 | 207, 296, 244 |
| The same, back to brokers | 400 | 178, 170, 191, 170, 195 | 178 | 217, 206, 181 |
| The same measure on objects with no switch | Within 50 of both | 185, 204, 191, 191, 193 | 191 | 219, 221, 224 |
| All shards moved to objects | 2,000 | 918, 1,025, 1,024, 1,025, 973 | 1,024 | 459, 843, 587 |
| All shards moved back | 2,000 | 203, 229, 201, 153, 269 | 203 | 87, 260, 231 |
| Acknowledgement p99 on brokers | 25 | 13, 13, 10, 13, 14 | 13 | 8, 23, 14 |
| Acknowledgement p99 on objects | 300 | 174, 179, 177, 177, 177 | 177 | 198, **420**, 204 |
| Longest wait | 1,000 | 210, 223, 244, 223, 225 | 223 | 257, 567, 267 |
| Until searchable, worst second's p99 | 1,500 | 795, 838, 859, 814, 842 | 838 | 918, 1,063, 882 |
| Query p99 | 100 | 26, 28, 31, 21, 27 | 27 | 15, **154**, 70 |
| Failed queries | None | None | | **0.8%**, none, **0.3%** |
| PUTs a second | 150 | 138 to 140 | 139 | 140 |
| Cores of all nodes | | 14.0 to 14.6 | 14.5 | 12.7, 17.3, 16.9 |
| Memory of all nodes, GB; the generator has 4 more | 32 | 26.4 to 26.9 | 26.6 | **32.7**, 29.7, 29.6 |

No write was refused. The first run of 0.1.0 fell in a quieter hour, in which `da75f67` gave 201 and 178 ms on 10.7 cores.

On B, alternating with [the first working commit](baseline.md):

| | Three runs | Baseline |
|---|---|---|
| Worst shard's p99, to objects | 256, 230, 189 | **791**, 313, 343 |
| The same, back | 194, 211, 183 | 214, 237, 324 |
| The same measure with no switch | 208, 193, 207 | 361, 275, 309 |
| Acknowledgement p99 on brokers | **37**, 23, 16 | **1,625, 71, 77** |
| Checks passed, of 12 | **11**, 12, 12 | **5, 11, 8** |
| Memory, GB | 26.7 | **42.2, 39.4, 38.9** |

#### At higher rates

The highest rates that kept the 400 ms are 200,000 writes a second for the whole database, and 400,000 for the log alone.

| Load | Worst shard's p99, to objects | Back | Moved to objects, s |
|---|---|---|---|
| The whole database, `--set rate=200000`, which takes 245 PUTs a second | 205, 261 | 204, 211 | 1.1, 1.3 |
| The whole database, `--set rate=300000`; the generator ran late | **751** | 372 | 1.4 |
| The log alone at 400,000, `peak-switch.json` | 220, 194, 199, 283, 287, 238, 230, 242, 248 | 186, 205, 189, 183, 210, 239, 255, 237, 203 | 0.9 to 1.3 |
| The same with `--set rate=600000 --set cluster.object_logs=3` | 264, **1,468, 1,722, 1,265** | **1,805, 2,586, 8,362, 658** | 1.1 to 1.6 |

### The log on brokers, beside Kafka

`peak-brokers.json`: 400,000 writes of 500 bytes a second on 256 shards, with three copies. Kafka 4.4.0 had three brokers, 256
partitions, `acks=all`, idempotent producers, the same rate and size, and no consumer. It ran for 20 s after 10 s of warm-up, with
`linger.ms=5` and `batch.size=262144` (20 and 4,000,000 with fsync). Its load program is not in this repository. The first two rows alternated.

| | p50, ms | p99, ms | Servers' cores |
|---|---|---|---|
| shardlog, fsynced, while a consumer reads everything | 3.6, 3.7, 3.7 | 6.7, 6.8, 6.5 | 2.7, 2.8, 2.9 |
| Kafka without fsync | 11, 12, 11 | 66, 75, 70 | 10.1, 9.9, 10.5 |
| Kafka with fsync, which fell behind | 693 | 1,141 | 3.7 |
| shardlog, in a noisy hour | 4.8 | 8.8 | 4.8 |
| With `--set cluster.tls=true`: one quiet run and two noisy | 4.0, 4.9, 4.8 | 10.5, **23, 21** | 3.6, 5.0, 4.8 |
| On B | 5.7, 5.3, 5.6 | **15.3**, 11.5, **15.6** | 5.5, 5.1, 5.3 |
| The baseline on B, alternating with those | 2,918, 5.0, 330 | **22,905, 1,528, 9,773** | 4.9, 4.6, 4.9 |

The goals are a p99 of 12 ms, and half of Kafka's p99 and CPU. These runs are long enough for Kafka to delete old log, which costs it. In a run of 12 s its p99 was 21 to 29 ms until 11 GB
had been written, and on another machine 25 ms, on 9.4 cores.

`most-brokers.json` looks for the highest rate, with a retention of 1 s. The goal is twice what Kafka holds with fsync, and then what it holds without.

| Writes a second | shardlog's p99, ms | Kafka with fsync | Kafka without |
|---|---|---|---|
| 600,000 | | Not held: p99 of 8 and 15 s | |
| 1,000,000 | 11, 13, 18, **not held** | | |
| 1,400,000 | 14, **not held, not held** | | |
| 2,000,000 | **Not held** | | Not held; 1.8 million went through |

The runs that were not held fell in noisy hours, and their generator ran late too. Kafka with fsync has held 600,000 on another machine, and twice
that is **met only when the host is quiet**. 1.4 million writes are about 2.4 GB/s, and the disk takes 2.8 GB/s of large synced writes. It does so only
[while under about 12 GB are in rotation](highest-rate.md), so with a long retention this one disk holds about 260,000 writes a second.

### The log on objects

`peak-objects.json`: the same 400,000 writes a second through two object-log services, with S3's latency.

| | Goal | Three runs |
|---|---|---|
| p50, ms | 125 | 114, 116, 118 |
| p99, ms | 250 | 197, 192, 200 |
| PUTs a second | 500 | 407, 401, 396 |

### Faults at 400,000 writes a second

Each file pauses a node for 3 s, and then kills one. Times are in ms. The goal for the longest wait is 2 s, and the aim 1 s.

| File | Measure | Goal | Pause | Kill |
|---|---|---|---|---|
| `peak-broker-faults.json` | Worst second's p99 | 50 | 15, 20, 32 | 17, 34, 28 |
| `peak-writer-faults.json` | Longest wait | 2,000 | 890, 1,096, 927 | 190, 256, 274 |
| `peak-object-log-faults.json` | Longest wait | 2,000 | 1,366, 1,558, 1,442 | 671, 678, 646 |

In an hour on 8 cores that were 96% busy, [no writer was taken over](soak.md#an-hour-at-90-cpu).

### Held seals and stalls

Clients resend with no backoff in both files. The figure is the worst second's p99 from 2 s after the fault, and its goal is 400 ms.

| | Writes/s | Onto objects | Onto brokers | Longest wait, ms |
|---|---|---|---|---|
| `peak-held-seal.json`: every seal and link is held for 3 s | 400,000 | 351, **485**, 387 | 22, 16, 14 | 560, 649, 545 |
| `overload.json`: the old backend is frozen for those 3 s too | 100,000 | 182 | 9 | 3,303 |
| The same with `--set rate=200000`, in a noisy hour | 200,000 | **1,810, 1,126, 475, 689**, 371, **1,037** | 32, 92, 67, 32, 69, 94 | 4,293 to 5,992 |

A held seal stalls no write. But readers wait for the link, and [catching up on all shards at once](backlog.md#readers-after-a-held-seal) raises the
p99 on objects from 200 ms to between 250 and 590 ms while it lasts. A true stall leaves a backlog, which is gone in 2 s only if the cluster can take 2.5 times its load.

`troubled-switch.json` switches at 40,000 writes a second while a writer and then the object store freeze, the coordinators die and a
broker loses its disk. Two runs passed every check. The frozen writer cost 816 and 840 ms at most, and the other shards switched with a worst p99 of 196 and 169 ms. A consumer
110 s behind caught up in 4.9 and 6.3 s. Writes caught by the frozen store waited up to 2.4 s.

### A reader that catches up

`peak-laggard.json`: a consumer of four shards stops, at 400,000 writes a second in all. The goals are 10 times the write rate, and under 20% on the writes' p99.

| Backend | Behind by | Caught up after, s | Times the write rate | Writes' p99 before, ms | In the next 5 to 8 s |
|---|---|---|---|---|---|
| Brokers | 45 s | 1.0, 1.4, 1.1 | 46, 32, 41 | 6.7, 9.4, 8.3 | 6.3, 11.0, **13.4** |
| Objects (`--set cluster.backend=objects`) | 45 s | 5.3, 5.8 | **8, 8** | 203, 197 | 193, 193 |
| Objects, where its older segments are in packs | 180 s | 15.5 | 12 | 197 | 197 |

A consumer of all 256 shards [gains only slowly](broker-layout.md#readers-that-catch-up-at-peak) on that load, and writes feel it.

## Beside OpenSearch

The same HTTP requests went to each server in turn, three times, on B at `da75f67`. Servers and client shared 16 cores. Each had two copies of
the generated products and called fsync before answering. OpenSearch 3.5 had two nodes with 4 GB heaps and 8 primary shards, which did
better than 4. shardlog had 16 shards, one writer, three brokers and two indexers.

| | Documents | shardlog | OpenSearch | Ratio of medians |
|---|---|---|---|---|
| Bulk load, thousands a second; the goal is 1.5 times | 500,000 | 84, 98, 90 | 26, 39, 38 | 2.4 |
| | 5 million | 149, 160, 152 | 63, 80, 70 | 2.2 |
| Skewed partial updates, thousands for each core-second; 3 times | 7,000 | 49, 56, 55 | 4.6, 5.4, 4.0 | 12 |
| | 500,000 | 24, 26, 22 | 3.2, 4.6, 4.0 | 6.0 |
| | 5 million | 18, 16, 18 | 3.7, 4.0, 3.4 | 4.8 |
| Search p99 under 5,000 updates a second, ms; half | 7,000 | 9.8, 9.0, 9.4 | 15.0, 15.7, 15.4 | **0.61** |
| | 500,000 | 10.9, 10.5, 9.9 | 23.1, 17.7, 19.5 | **0.54** |
| | 5 million | 13.8, 14.2, 15.5 | 31.1, 27.4, 32.2 | 0.46 |

A smaller trial, on 500,000 documents and 3 busy cores, gave 3.8 times OpenSearch's updates for each core with skewed keys, and **2.4** with uniform ones.

One request at a time, the median wait in ms over those three runs, as shardlog / OpenSearch. Bold marks where shardlog is slower.

| Request | 7,000 documents | 500,000 | 5 million |
|---|---|---|---|
| Get | **1.6 / 0.8** | **1.3 / 1.1** | **1.5 / 0.9** |
| `_mget` of 50 | **2.7 / 2.0** | **3.2 / 2.6** | **3.3 / 2.8** |
| `_count` | 1.9 / 2.5 | 1.6 / 3.0 | 3.1 / 4.0 |
| `match` | 2.2 / 3.3 | 2.8 / 4.2 | 4.1 / 4.9 |
| Filter | 2.1 / 2.8 | 2.2 / 3.8 | 3.8 / 5.2 |
| Phrase | 2.1 / 2.5 | 3.1 / 4.8 | 7.1 / 7.7 |
| Fuzzy | 2.6 / 4.8 | 4.3 / 6.9 | 7.1 / 7.6 |
| Sorted | 2.4 / 5.7 | 3.7 / 9.5 | 6.1 / 12.1 |
| Facets | 4.0 / 9.0 | 8.2 / 16.0 | 17.2 / 21.4 |
| `_msearch` of 2 | 2.2 / 5.0 | 3.5 / 6.9 | 5.4 / 6.0 |
| Index | 2.6 / 2.6 | 2.2 / 4.0 | **3.5 / 2.7** |
| Update | 2.5 / 2.8 | 2.3 / 4.1 | 2.8 / 3.3 |
| `_bulk` of 100 updates | 3.9 / 8.6 | 4.0 / 10.5 | 5.7 / 9.8 |

A get is linearizable, which [takes two round trips](read-latency.md). On 5 million documents the slowest phrases and facets take about 1.4 times as long as OpenSearch's.

```sh
mvn -q -pl tools/cli -am test-compile org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath -Dmdep.outputFile=target/classpath
cd tools/cli/target     # opensearch must be on the PATH
taskset -c 0-15 java -Xmx2g -cp "$PWD/classes:$PWD/test-classes:$(cat classpath)" \
    dev.shardlog.cli.differential.Race shardlog 500000 28000     # or opensearch
```

## Each interface

One run of at most 3 s for each figure, on A, with 16 shards, no indexers, and no latency added to the bundled store. Each producer has one call under way. CPU is that of all
the servers, in microseconds a write. It includes what they use when idle, so it is left out where that is most of it. Every write was read back at the position that its ack gave.

| Producers | Each call | Through | Brokers: writes/s | p50, ms | CPU | Objects: writes/s | p50, ms | CPU |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 1 | 1 × 50 B | Java | 790 | 1.2 | | 53 | 18 | |
| | | `_append` | 790 | 1.2 | | 54 | 17 | |
| 1 | 1,000 × 50 B | Java | 530,000 | 1.7 | 3.3 | 50,000 | 18 | |
| | | `_append` | 231,000 | 4.3 | 7.6 | 54,000 | 18 | |
| 1 | 1 × 100 KB | Java | 850 | 1.1 | | 57 | 17 | |
| | | `_append` | 580 | 1.7 | | 57 | 17 | |
| 1 | 100 × 100 KB | Java | 3,850 | 25 | 640 | 530 | 134 | 7,100 |
| | | `_append` | 2,280 | 44 | 1,200 | 560 | 177 | 5,400 |
| 5,000 | 1 × 50 B | Java | 191,000 | 24 | 7.2 | 121,000 | 37 | 15 |
| | | `_append` | 48,000 | 40 | 73 | 53,000 | 85 | 65 |
| 5,000 | 100 × 50 B | Java | 2,915,000 | 150 | 0.9 | 1,827,000 | 242 | 2.3 |
| | | `_append` | 1,542,000 | 138 | 2.7 | 1,336,000 | 262 | 4.0 |
| 5,000 | 1 × 100 KB | Java | 7,330 | 510 | 550 | 2,990 | 1,373 | 3,100 |
| | | `_append` | 5,920 | 231 | 1,300 | 3,740 | 711 | 3,300 |

The last two rows offer 500 MB at once. The Java client queues it; on objects `_append` refused 2,151 attempts, which were sent
again. When 5,000 HTTP producers began together, the last waited up to 3.2 s for its first answer.

| Reading all 16 shards, and loading | Brokers | Objects |
|---|--:|--:|
| At the tail, from a write's timestamp to its reader (p50): binary / JSON | 1.5 / 1.4 ms | 18 / 18 ms |
| Afterwards, records of 50 B a second: binary / JSON | 5,640,000 / 2,050,000 | 5,740,000 / 1,700,000 |
| Afterwards, records of 100 KB a second: binary / JSON | 9,900 / 8,300 | 3,000 / 2,900 |
| `load`, a million JSON lines of about 50 B, twice | 2.9, 2.6 s | 2.6, 2.8 s |
| `load`, 3,000 JSON lines of 100 KB, twice | 1.9, 1.6 s | 1.8, 1.9 s |

A case is `WAY:BATCH:BYTES:PRODUCERS[:READ]...`. The first two below only warm the cluster up.

```sh
./shardlog up --indexers 0 --retention 10s      # then again after: ./shardlog switch --to objects
"$(./shardlog --java-home)/bin/java" -Xmx6g --enable-native-access=ALL-UNNAMED \
  -cp "$(ls -dt target/builds/[0-9]* | head -1)/lib/*" tools/cli/src/test/java/dev/shardlog/cli/Timings.java .shardlog \
  java:1000:50:4 http:10:50:50:json java:1:50:1:tail-binary java:1000:50:1:binary:json http:1:50:5000
```

## Many machines

The machines were virtual, on shared AMD EPYC hosts, with 4 GiB of memory a core and JDK 25. Their speeds differ by up to a factor of two, and their traffic passed through
tunnels that use their own cores. A round trip took 0.85 ms, one connection carried 219 MB/s, and five machines sending to one 445 MB/s. Zones were
labels, with no extra delay between them. TLS was on every port.

Clusters were made with [`init`](../docs/reference/commands.md#init), and driven by [many generators](../scenarios/README.md#many-generators)
that also read back the whole log as it was written. Heaps were fixed and touched at the start: 7 GB with ZGC for indexers, and 3 GB
with G1 for writers, brokers, object logs and stores. Each figure is from one run.

### The full-size cluster

`full-size.json`: 256 shards, 4 million documents, 400,000 writes and 5,000 queries a second for 240 s, with a switch to objects and back.
The processes had just started, and the bundled store imposed S3's latency. Queries went to the writers' gateways.

| Check | Limit | `da75f67` | `f8e9736` |
|---|---|---|---|
| Worst shard's p99 across the switch, to objects and back | 400 ms | 279, 275 | 299, 326 |
| Time of the two switches | 3 s | 1.45, 0.25 | Met |
| p99 on brokers | 25 ms | 21 | 24 |
| p99 on objects | 300 ms | 257 | 253 |
| Longest wait | 1,000 ms | 481 | Met |
| Until searchable, p99 of the worst second | 1,500 ms | 887 | Met |
| Query p99 | 100 ms | 64 | Met |
| Failed queries | None | None | None |
| Attempts per write | 1.01 | 1.000 | Met |
| PUTs a second on objects | 500 | 487 | Met |

Two runs were worse. One at `4bc3708` **missed one check**, with 334 and 321 ms across the switches. One at `f8e9736` sent its queries to the indexers' own
gateways, and **failed 1.4% of them**, with a p99 of 1,534 ms. The checks of latency leave out the first 25 s, in which [indexers are still cold](cold-indexers.md):
over the whole run at `da75f67` the query p99 was 1,057 ms, and a write took up to 6.8 s to become searchable. So bring queries to a new cluster gradually.

**The query figures did not repeat.** One run of 0.2.0 on 104 other machines kept every promise, and its switches cost 361 and 357 ms, but it passed only 8 of
the 12 checks. From 25 s on its query p99 was 3.7 s, writes took up to 12.7 s to become searchable, and 0.5% of all queries failed.

| Role | Processes | Machines | Cores used, without the tunnels |
|---|---|---|---|
| Indexer | 120 | 40 of 8 cores | 103 |
| Writer | 40 | 20 of 4 cores | 18.4 |
| Broker; object log | 12; 9 | 12 of 4 cores | 3.1; 1.6 |
| Object store | 9 | 9 of 4 cores | 3.5 |
| Metadata; coordinator | 5; 2 | 5 of 4 cores | 0.5; 0.1 |
| Generator | 8 | 8 of 8 cores | 10 |

Cores are averages over 220 s, of which 70 were on objects. At S3's $0.005 for 1,000 PUTs or listings and $0.0004 for 1,000 GETs, 30 days at this load cost **$6,320**
in requests on objects. On brokers, snapshots alone cost $670, and a tenth of that under a long retention. No run used S3 itself.

**Requests are the smaller part of the bill.** In three zones each byte crosses between zones 2.7 times on objects and 4 times on brokers. By a model at list prices, with 30 TB kept
and without machines, a month costs $33,000 to $38,000 on objects and $45,000 on brokers.

With 4,096 shards and no indexers, at `da75f67`, the two switches took 2.1 and 0.7 s, where the goal is 10 s. The worst shard's p99 was 751 and 397 ms.

### Failures at that load

Partitions and power cuts were real; seals were held inside the nodes. The store stood in for S3 and stayed reachable from every zone. The rows without a commit are from builds
between 0.1.0 and `611d339`.

| Faults, in mid-switch | Longest wait |
|---|---|
| Together: seals held for 3 s, clients with no backoff, the coordinators killed half way, and writers cut off from the other nodes | **7.2 s** on the cut-off writers' shards, since a takeover's seal and its link [are each held](takeover.md#held-seals) |
| A zone cut off | **2.3 s** |
| That zone's return | 0.7 s |
| Power cut on all 46 servers' machines, with no indexers (`da75f67`) | 8.1 s, by when the switch had finished by itself |
| Power cut on all 103 machines' nodes, with indexers (0.1.0) | 33 s, counting a stall of 15 s before it that later builds have not shown |

An indexer that was 40 minutes behind ran apart, on its own share of the load: 4 shards and 6,250 writes a second, with a retention of 5 s. Cleanup waited for it. It caught up
at 25 times the write rate, and the writes' p99 rose by 18%. The goals are 10 times and 20%.

### Growth

`growth.json` runs the log alone, on brokers, with 500-byte writes at a rising rate. A writer has a machine of 4 cores, and there are three brokers of 8 cores for
every five writers. A rate is held if no second's p99 up to there is over 200 ms. The goal is 85% of linear.

| Writers | 10 | 20 | 40 |
|---|---|---|---|
| Of linear, from 5 writers; a build between 0.1.0 and `611d339` | 90% | 87% | **70%** |

At 40 writers the limit was the network of the slowest broker's machine. Brokers get equal shares, so the slowest sets the pace. Release 0.1.0 held 670,000 writes a
second on 5 writers and 3.7 million on 40, where the goal is 2 million. [Scaling](../docs/internals/scaling.md) says what would break at ten times the size.

## 30 TB of history

30 TB is 35 hours at 240 MB/s. **No 30 TB was stored:** these figures come from its chains and indexes, without the payloads. They are of release 0.1.0, but for the bundled store. They
were taken on 8 cores of a 32-core machine that was overloaded with other work, so the times are noisy.

| Part | What was built |
|---|---|
| Chains | 256 shards with 219 ended segments of 512 MiB each, in the files of three metadata members. The segments span no positions, so the indexer fetches nothing from them |
| Brokers | Three of twelve, each with its 7.5 TB as 7,008 sparse files of 1 GiB with real headers and summaries (448,512 extents). The other nine are only names in the chains |
| Cluster | Twelve ordinary processes on those files, beside an equal cluster with no history. Both were switched in turn, with one batch of 512 writes in flight |
| Packs | 3.6 million keys and tables, computed on demand by a bucket that one simulated object-log service reads. This gives counts, not times |
| The bundled store | One process's share of the packs among nine: 1.2 million small objects |

| Goal | With 30 TB, in four runs |
|---|---|
| Switch time within 10% of an empty cluster's | Medians of 77 to 143 ms: from 2% faster to 8% slower in seven comparisons, and **19% slower** in one |
| Metadata under 100 MB | 2.9 MB, or 49 bytes a segment. A commit takes 2 ms, and a new node's first fetch 41 to 84 ms |
| A restarted node serves within 10 s | Until `green`: broker 3.0 to 4.1 s, writer 1.2 to 6.8 s, indexer 2.8 to 6.1 s, the others under 2.7 s. All twelve at once, with the summaries not in the page cache: 6.9 to 7.9 s. An indexer's warm-up now adds about 4 s. The bundled store: 7.8 to 8.3 s at `b59e30a` |
| At most three requests for an old read | At most 3 in 2,000 random reads. A starting service makes 257 listings of the packs |
| A broker's memory does not grow with each entry | 73 to 87 MB live, which is 57 MB more than when empty |

Not measured: reads of a broker's old files, trimming or draining a history of this size, a switch under full load with it, and an
indexer with a large index. [Scaling](../docs/internals/scaling.md#a-long-history) has the limits.

```sh
mvn -q -pl tools/node -am test-compile && ./shardlog --version
java -cp "tools/node/target/test-classes:$(ls -dt target/builds/*/lib | head -1)/*" \
    dev.shardlog.node.history.LongHistory "$(mktemp -d)" 22200 30 1024     # 2 GB of disk
mvn test -pl backends/objects -am -Dtest=LongHistoryTest -Dshards=256 -Dsegments=219 -Dreads=2000
```

## Release 0.4.0

`whole-database.json`'s load at `c5f0bf00`: 256 shards, 100,000 writes and 1,000 queries a second, to objects and back. Times are in ms, from 25 s on.

| | Goal | Three runs |
|---|---|---|
| Worst shard's p99 across its switch to objects | 400 | 269, 266, 207 |
| The same, back to brokers | 400 | 250, 228, 200 |
| All shards moved to objects | 2,000 | 1,379, 1,321, 1,129 |
| All shards moved back | 2,000 | 346, 309, 312 |
| Acknowledgement p99 on brokers | 25 | **38, 28**, 23 |
| Acknowledgement p99 on objects | 300 | 193, 181, 181 |
| Longest wait | 1,000 | 281, 282, 222 |
| Until searchable, worst second's p99 | 1,500 | 1,015, 816, 647 |
| Query p99 | 100 | **198, 139**, 85 |
| Failed queries | None | None |
| PUTs a second on objects | 150 | 136, 136, 134 |
| Cores of all nodes | | 17.1, 16.6, 16.4 |
| Memory of all nodes, GB | 32 | **37** |

## Release 0.7.0

These had 32 cores. From 20,000 writes a second, 0.7.0 started with [profiles](trained-profiles.md) that were trained on the same generator, and that installed nodes did not get. Times are in ms, and **bold** marks a miss.

### 0.7.0: A shop's storefront

`storefront-half.json` has 2 million retail products, six indexers, 100,000 writes and 2,500 queries a second, and a switch to objects and back. **With both rates halved, every check passes in three runs of three:**

| 50,000 writes and 1,250 queries a second | Goal | 0.6.0 | `8ce7bfe9` |
|---|---|---|---|
| Worst shard's p99 across its switch to objects | 250 | **500, 264, 324** | 213, 213, 219 |
| The same, back to brokers | 250 | 205, 198, 246 | 184, 221, 205 |
| All shards moved to objects, s | | 1.4, 1.1, 1.1 | 1.2, 1.0, 1.2 |
| Acknowledgement p99 on brokers | 25 | **32, 33, 27** | 21, 23, 22 |
| Until a price shows, p99 on brokers | 50 | 49, 47, 47 | 36, 31, 40 |
| Until text is searchable, worst second's p99 | 1,000 | 969, **1,241,** 605 | 629, 570, 556 |
| Query p99. None failed | 50 | 45, 33, 37 | 26, 25, 31 |
| Cores of all nodes | | 17.8, 17.8, 17.7 | 11.9, 11.7, 12.1 |
| Stolen, s | | 19, 66, 10 | 12, 10, 10 |

As written, it fails no query and paces no feed, but **no run passes every check.** At most 3 s were stolen, and 0.6.0's generator ran late twice. This disk slows periodically, [even under plain appends](peak-budget.md#who-writes-in-the-bursts).
`shop-day.json`, whose products have variants, ran once at `be6eeade`, with 102 s stolen.

| | Goal | 0.6.0 | `8ce7bfe9` | `shop-day.json` |
|---|---|---|---|---|
| Worst shard's p99, to objects | 250 | **12,650, 14,556, 410** | **268, 267,** 246 | **430** |
| The same, back | 250 | **11,525, 16,200, 475** | 227, 199, 218 | 240 |
| Acknowledgement p99 on brokers | 25 | **2,218, 7,606, 517** | **98, 31, 148** | **121** |
| Until a price shows | 50 | **2,286, 3,736, 2,226** | **60,** 48, **101** | **92** |
| Until text is searchable | 1,000 | **7,156, 13,214, 3,306** | 652, 669, **1,472** | **2,765** |
| Query p99 | 50; 80 | **Infinite twice, 759** | **76,** 43, **220** | **859** |
| Failed queries, % | None | **4.1, 5.3, 0.8** | None | **0.5** |
| Cores of all nodes | 12 | **23.4, 23.3, 23.5** | **17.4, 17.8, 18.3** | **18.6** |

### 0.7.0: The switch, in the whole database

`whole-database.json` has 256 shards, and 100,000 writes and 1,000 queries a second of simple documents. `b1ee728` is the first version that did this job. It synced less before an acknowledgement, and did not copy the brokers' log to the bucket.

| | Goal | `b1ee728` | `0ff1edf6` |
|---|---|---|---|
| Worst shard's p99 across its switch to objects | 400 | 306, 275, 354 | 268, 211, 230 |
| The same, back to brokers | 400 | 228, 199, 200 | 203, 215, 241 |
| Acknowledgement p99 on brokers | 25 | **28,** 24, **30** | **55, 75, 74** |
| The same on objects | 300 | 227, 223, **1,060** | 220, 217, 218 |
| Query p99 | 100 | **189,** 85, **413** | 64, 34, 28 |
| Failed queries, % | None | **1.5, 0.09, 0.6** | None |
| PUTs a second on objects | 150 | 141, 141, 141 | **164, 185, 202** |
| Cores of all nodes | | 18.2, 17.3, 18.2 | 11.4, 10.9, 10.8 |
| Stolen, s | | 86, 1, 3 | 7, 1, 0 |

### 0.7.0: The log alone

`log-path.json` and `peak-switch.json` write 400,000 records of 500 bytes a second to 256 shards. The host was busy, and 0.6.0's generator ran late in its last two runs of the first and its second of the other.
BookKeeper had three bookies, with a synced journal and two acknowledgements. Its cores leave out its client's 2.6, which does some of a writer's work.

| | Goal | 0.6.0 | `0ff1edf6` | BookKeeper |
|---|---|---|---|---|
| Acknowledgement p50 on brokers | 5 | **18, 1,174, 1,816** | **14, 15, 20** | 6.2, 7.1, 15 |
| Its p99 | 15 | **468, 8,126, 10,469** | **33, 54, 125** | 47, 43, 377 |
| Cores of all nodes | 5 | **8.7, 9.2, 8.2** | **6.8, 6.4, 6.8** | 4.7, 4.8, 4.4 |
| Stolen, s | | 57, 92, 153 | 50, 59, 88 | |
| Worst shard's p99 across its switch to objects | 250 | **337, 604, 364** | **282, 283, 338** | |
| The same, back to brokers | 250 | **317, 524, 414** | **302, 375, 350** | |
| The same on objects with no switch | | 270, none, 274 | 363, 343, 363 | |

A quieter host (6 s stolen, `600e65ad`) gave a p50 of **19** and a p99 of **36.** On one, 0.6.0 has had 11 to 13 and 30 to 39, so only the saving in cores is sure.
An idle cluster of 18 nodes without indexers takes 0.67, **0.72 and 0.94** cores, against a goal of 0.7. 0.6.0, running beside it, took 0.86, 0.87 and 1.19.

[The bill](../docs/operating/bill.md) has the costs on either backend.

### 0.7.0: Overload and outages

Each result lists its runs, one to three, at `600e65ad`, `0ff1edf6` or `be6eeade`. They lack the release's last fixes. **Only the first two files pass.**

| File | Event | Result |
|---|---|---|
| `search-flood.json` | One token floods with dear searches | The others' p99 rose from about 11 to 14, 26 and 24. None failed |
| `write-burst.json` | Six times the writes | Nothing was paced, and the longest write took 23, 22 and 22 |
| `worst-day.json`, 509 s stolen | Six faults in mid-switch | The longest writes took 974, 260, 669, 801 and, in the store's brownout, **1,014,** against 1,000. With seals held for 3 s, 3,920 |
| `three-failures.json` | Held seals, a paused writer and dead coordinators | The longest write took **10.2 and 9.8 s,** against 5 ([hang-1614](bugs/hang-1614.md)) |
| `flood-switch.json` | Feeds send all they can | No query failed, but their p99 rose **4.3 times,** against 2. The worst shard had 123 |
| `zone-at-peak.json` | A zone dies in mid-switch, and returns | Its death failed no query. **Its return failed 0.7% of the run's,** and the longest write took **2.7 s** |
| `query-overload.json` | Three times the searches that can be served | **66%** of the best goodput, against 90. The generator's open queries reached their cap, and **prices took up to 20 s** to show |
| `search-overload.json` | 10,000 searches a second | 88% of the best goodput, and prices took **1,483** at p99. With indexers told of four cores, 94% and **273,** and refusals took **110** |
| `cold-indexer.json` | In a reload, one copy loses its disk, and then the other is paused | The first served again after **102 and 82 s,** against 15, so **27 and 14% of the queries failed** |
