# Threads: one loop for each node

## The problem

400,000 writes a second over 256 shards, in client batches of 10, means that nearly every write is an entry of its own. The
budget is half of Kafka's 9.4 cores for all servers, or about 12 microseconds a write, three disk copies included. The same
protocol code also has to run in a deterministic simulator.

## Options

These were weighed on paper before the first commit. Only the last was built.

| Option | For | Against |
|---|---|---|
| A virtual thread for each request or shard | Straight-line code | Its scheduler cannot be replaced through a public API, so no seed would replay; locks around every shard |
| Netty's IO threads, plus a thread for each group of shards | Uses many cores in one process | Two hand-offs a write, and batches for a broker would form for each group, not each node |
| One loop for a node's protocol work and its sockets | No locks or hand-offs; whatever arrived in one turn is one batch; the simulator only replaces `Loop`, `Network` and `Disk` | One process uses one core for the log |

We chose the last, and scale by processes: the cluster in the requirements has 40 writers for 400,000 writes a second, 10,000 each. Work
that is not the log's goes elsewhere: disks, S3 and Lucene on workers, and HTTP on a second loop with its own connections.

Asynchronous steps are `CompletableFuture`s that complete only on the loop. Their danger is that they swallow exceptions, so
every chain ends in `Loop.when`, which stops the node on anything but an expected `Failure`, and the linter rejects an ignored
future.

## Messages

Control messages are records in CBOR, through Jackson, because some eighty hand-written codecs would be eighty places for
bugs. Jackson never sees a write: entries and blocks have byte layouts of their own and travel as one array for each pair of
nodes, so we expected its cost to be per message. [It was not](large-messages.md).

Answers to an append leave in parts. With one answer for each request, a write on a broker shard would wait for a neighbour on
the object log, and during a canary every shard would feel the slow backend.
