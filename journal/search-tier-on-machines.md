# The search tier on real machines

**Problem.** The new tier had run only on one crowded machine. The question was whether a partition holds its share of the full load: 50,000 writes a second, with 15 copies.

**Method.** 23 virtual machines of 8 cores, 2 ms apart, with TLS. Ten ran 30 indexers in three zones, three ran nine writers, three a store, and four a generator. The last three each ran a
broker, an object-log service and a metadata member. That is a quarter of the full cluster, but each partition has its full writes and data. The tunnels between the machines took over a core of the busy ones.
The store imposed S3's latency. Each figure is from one run of 150 s, and from the first generator's share.

## A quarter of the full-size scenario

One million documents, 100,000 writes and 3,000 queries a second, at each commit's default of replicas.

| | Limit | 5dd18ee: 15 sets of 2 | f05f7efe: 2 partitions of 15 |
|---|---|---|---|
| Failed queries | None | **18%** | None |
| Query p99, ms | 100 | **Infinite** | **1,548** |
| Until searchable, worst second's p99, ms | 1,500 | **21,037** | **2,120** |
| Worst shard's p99 to objects; back, ms | 400 | **642; 578** | **637; 624** |
| p99 on brokers; on objects, ms | 25; 300 | **50; 511** | **133; 767** |
| Longest wait, ms | 1,000 | 686 | **1,197** |
| Indexers' cores | 10 | **48** | **55** |

Searches hold up better, and writes wait longer. We take the cause to be 15 readers for each write in place of 2, on brokers' machines that their tunnels already load, but did not show it.
Writers also left the slow store 11 times. No promise about the data was broken.

One of the four generators of the second column ran late, and 96% of its queries failed, where the other three agreed with the table. Its log was not kept, so the cause is not known.

## A quarter of the storefront at its peak

Five million retail products, 100,000 writes and 12,500 queries a second. **It did not hold.** Both runs were ended during their final checks, so they give no verdict on the answers.

| Commit | What happened |
|---|---|
| 5ddfd840 | The load began while most copies were 100 s or more behind the preload, and few caught up. Followers had each inverted half of it. Three copies filled a machine's 19 GB |
| 8b2218a6, or nearly | The preload took five minutes, and followers still inverted 1.1 of its 2.5 million products. All copies were current at the start, up to 33 s behind after 35 s, and up to 175 s behind a minute after the end |

In the second run a follower used about 1.5 cores: applying 0.5, its loop and HTTP 0.45, searches 0.16, and the compiler and collector 0.2 each. The machines were about 85% busy.
Lagging copies read the brokers directly, and for some seconds that raised the writes' median to 180 ms. The bounds on [disk and checkpoints](partition-store.md) came after both runs.

## What we guessed wrongly

- The prototypes gave a follower 6 to 8 µs a write. It takes 15 to 20 on its one apply lane, before the log's bytes and the segments arrive over TLS. Gets share that lane.
- We took a copy to be nearly free. With 15, most of the tier's CPU goes to applying the same writes, so a cluster with many writes and few searches is better off with `set replicas=2` or 3. That setting was not timed here.
- [The stream of changes](followers.md) was judged with three copies on one machine. With five in a zone and real links it may win.

## Gets that waited for nobody

Beside OpenSearch, one get after another took 3.4 to 4.2 ms, against its 1.2. Each waited out the gap between [shared reads](search-messages.md#reads-of-the-metadata), which the end of a read
had begun anew. A read that served one caller now lifts the gap (a05b2b2a), and a get takes 2.1 to 2.3 ms.
