# What a search pays for each partition

**Problem.** At full size 15,000 searches a second each ask 8 partitions, twice if they score, and every get and search reads the metadata.

**Method.** 8 indexers with a partition each, 2 writers as gateways, 80,000 retail products, and 400 searches a second: half text, and a sixth each
facets, filters and sorts. async-profiler sampled the CPU of one indexer and one gateway. The machine was shared: its load average was 22 for the first column and
about 90 for the others, which makes the same work dearer. Each figure is from one run. At this rate the caches are cold for every message.

| µs of CPU for a search | 5dd18ee | Compact messages (77ebf6c8) | One handle a record (2321e674) |
|---|---|---|---|
| The gateway's threads for HTTP | 3,060 | 1,510 | 1,450 |
| Of that, encoding and decoding | 1,040 | 250 | 120 |
| Encoding and decoding on each indexer | 255 | 115 | 90 |

So outside its lanes a partition cost about 0.85 ms, and now costs about 0.47, on the busier machine. That is not the small fraction that was hoped for.
What is left is mostly the kernel's: two sends, and four threads woken, for each round.

| Option | Result |
|---|---|
| Records by position, in place of Jackson's CBOR | Kept. A guess that the cost lay in the large answers was wrong: decoding the small requests was a third of an indexer's loop |
| A hand-written codec for each message | Not built. The model of queries has some thirty records, and grows |
| An object for each component of a record | Replaced. Its time went to jumps between pieces of compiled code, so each record is now one joined method handle |
| Many searches in one message | Not built. At full size a gateway sends one search in 10 ms, over 40 indexers, so there is nothing to batch without waiting. Frames of one turn already share a write |
| No survey, by caching statistics | Not built. Scores would depend on the gateway that was asked |
| A round that fetches only the final sources | Not built. By estimate, its 7 messages cost what it saves |
| The sources of 4 hits from each partition, and gets for the rest | Kept: 32 sources and about one get, in place of 72. A sequence number shows that the get found the same document. Holding views between rounds would also have worked, with state on every indexer |
| Merging buckets in a hash table, on the loop if they are few | Kept. The sorted map was 15% of a gateway |

## Reads of the metadata

Each read was a round of Raft. At 400 queries a second the three members used 0.36 cores, idle work included, so 25,000 a second could not have been served.
A lease would need no read, but no timer may carry safety. Relaying through the feed's tree would have put the work on the writers' loops.

Members now begin at most one read every 2 ms, and followers share one among their callers. The members used 0.48 cores at 400 queries a second on the busier machine, and 0.65 at 2,000.
A read waits up to 2 ms more at each step, while the search itself is already under way. It has not been measured with 160 gateways.
