# A newcomer's review of the design

The question was what had been written twice, what nothing uses, where the folders had stopped showing the design, and whether
the manual is true. There were two reviews, each by a model that had written none of the code.

## What was read

The first review rested on scans of the whole tree, and on reading what they pointed to. The second repeated the scans, and read:

| Read | Not read, except where it had changed since 0.1.0 |
|---|---|
| The README and the manual, and every package tour | `core/host`, `core/bucket`, and the query model of `core/search` |
| Every change to product code from 0.1.0 (`b1ee728`) to the commit of this entry, for bugs as well as design | The client, and the writer, broker, object store, metadata and indexer roles |
| Nearly all of `core/runtime`, `core/protocol`, `core/log`, `core/cluster`, `core/reader`, the coordinator, `tools/cli` and `tools/node` | `tools/bench`, the simulator and the tests |
| Most of the object log, the client side of `core/search`, and the gateway's `documents`, `calls` and most of `http` | The gateway's `log` and `operate` |

It also ran the demo, and followed [First run](../docs/first-run.md) and some 50 commands and requests from the operating and
reference pages on a local cluster. It did not run the runbook or the Java example, which `.ci` does.

| Looked for | How | First review | Second review |
|---|---|---|---|
| Dead members | Each declared method and field against the references in the class files | One overload | One method |
| Dead dependencies | Each Maven dependency against its module's imports | Eight, all for tests | Not repeated |
| Twins | Shared runs of lines, and of tokens with local names erased; reading | Below | Below |
| Long files | Line counts | No product file over 400 lines | The same |
| Threads, clocks, sockets or randomness in protocol classes | A search for the JDK's | | Only in the host, the HTTP and S3 clients, and the making of secrets |
| A `*Ns` field read while still 0 | Each such field that has no initial value | No fault | Not repeated |
| Links, anchors and class names in the documents | A script | | All resolve |

Of the first 60 pairs that shared runs of lines gave, none was worth mending: they were lists of fields and options, and methods that
Lucene demands. The real twins were a few lines each, and came from comparing tokens and from reading.

## Mended

**In the first review**

- `Loop.after` replaces eleven chains that ended in the same step twice. `Bytes` stamps and checks a record's CRC (three copies) and
  makes a SHA-256 (four). `Presence.reportingTo` replaces two forwarding wrappers, and both workers share `Worker.perform`.
- Ideas got names: `ClusterState.isCreated` and `shardNumbers`, `Shard.isOpen`, `Settings.expiredMicros`, and the figures of `Condition`.
- The coordinator held timers and two planners. `Clearance` and `Trimmer` are now files like the other planners.
- The gateway, the indexer, the search client and the command got subpackages, at the price of more public classes. Every package got a tour.
- Two tests failed, neither from a fault of the product. The digest test assumed that no snapshot existed yet, and the full-disk test
  wrote less than the brokers could make room for.

**In the second**

| Found | Now |
|---|---|
| The choice of the least busy worker, in `Offload` and in the object store | `Lanes` |
| The order of UTF-8, for S3's keys and for a search's terms | `Utf8Order` |
| A stored value's version or 0, five times | `ClusterState.versionOf` and `Put.replacing` |
| Parsing a small body four times, and refusing unknown fields or a write too many twice each | `StrictJson.readTree`, `JsonBody.allowOnly`, `WriteRules.checkRoomForMore` |
| `Replica` ran the pipeline, and also judged which exceptions mean damaged files | `FileGuard` does the second |
| A heartbeat took its name from the client's place among the relays, so nodes that share a client, as in the warm-up, all had one name | It names its node |
| A `terms` aggregation cleared a table of every term for each small bucket around it, far beyond what its budget counted | Small buckets use no table |
| Three warnings that failed the linters, and a dozen tours that lacked new parts | Mended |
| The first example of [Switching](../docs/operating/switching.md) was refused by the default cluster, whose 16 shards are fewer than its wave | It runs |
| [Concepts](../docs/concepts.md) used "seal", "takeover", "cleanup" and the roles without defining them. The runbook and the internals sized the object log differently | Mended |

Neither review found a way to lose, double or reorder a write.

## Left

- About ten `handle` or `exceptionally` stages turn any error into a default, not only a `Failure`, so a bug beneath them
  would not stop the node. Examples are `Access.view`, `MetadataClient.askAll` and `LogReader.tails`. Narrowing them changes behaviour.
- One idea has several words. A consumer is a `Subscription` in the metadata, and a line of history is a `Deed`. Trying a backend is a
  `Preflight`, a `Trial` or a `Probe`, by layer, and running code early is a warm-up, a lead-in or a rehearsal.
- One word has several ideas. Thirty class names occur in more than one package, such as `Batch`, `Store`, `Survey`, `Draft` and `Window`.
  The indexer uses two classes named `Column`. A lane is a worker thread everywhere but in the client, and the object store's tokens are
  not those of the API.
- The bundled store tells the object log's uploads from bulk by the text `/log/shared/` in their keys, so it knows that much of another role.
- `MetadataClient` makes calls, follows a feed and serves as a relay. These share its state, and it has under 350 lines.
- Some look-alikes differ for a reason: two duration grammars (the API's and the command's), the JSON mappers with their own limits, the
  framing of each stored format, two binary searches, the commands' polling loops, and the JVM options of the launcher and of a local cluster.
- `roles/object-log` is still one package of about thirty classes. The gateway's tests, the indexer's tests and the warm-up each have a
  stand-in for the metadata.
