# Ten times larger

On paper: 20 million writes a second, 400 writers, 1,200 indexers, 40,000 shards and 50,000 queries a second. In the order in which
they would break:

| What | Why | Remedy |
|---|---|---|
| Searches | Ten times the documents make 80 partitions, and each search visits them all | Route a search to the shards of one tenant |
| Metadata leader | 20,000 heartbeats and 50,000 linearizable reads a second come to about 3.6 cores of one thread | Slower heartbeats from indexers; reads confirmed through followers |
| Metadata feed | Each node applies ten times the patches, to a copy with ten times the shards | Follow only one's own shards. Under a long retention, segments roll only at 512 MiB |
| Shards | 4,096 is the most that a cluster may have, so each would take 5,000 writes a second | Enough for the log, and for 80 partitions |
| Object log | 10 GB/s within 440 PUTs a second are objects of 45 MB, which are slow to store | A budget that grows with the load: about $13 a month for each PUT a second |
| Uneven brokers | Each gets the same number of shards, so the slowest machine or the hottest shard sets the limit | Deal shards by measured load |
| The bundled store | A listing asks all of its processes, and only one may be down | Use S3 |

Nothing here was measured. [Scaling](../docs/internals/scaling.md) has what a node pays today.
