# Many load generators

## The problem

One generator takes 3 cores at 400,000 writes a second, and ran seconds late at 2 million. The verdict needs each acknowledgement to meet its
record, and needs one clock for each shard to judge real-time order and the freshness of gets.

## Options

| Option | Cost |
|---|---|
| Share out the producers, and send every acknowledgement to one judge | A protocol, a judge that reads the whole log, and clocks that differ between machines |
| Share out the producers, and judge saved histories afterwards | Gigabytes of files, and a second verdict |
| **Share out the shards** | A batch is split among generators, and each talks to fewer writers than a real client would |

With shards, the verdict is unchanged. All parts draw the same batches, so a shard's entries are as small as in a whole run; drawing
batches over a part's own shards would have made them larger, and the cluster look faster. Parts meet only at the start and the end, through the
names of consumers, so they need no port. Forty parts checked 165 million writes, at up to 4 million a second, 9 ms late at p99.
