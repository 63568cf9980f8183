# crash-551: large bulks ran a node of 256 MiB out of heap

**Found by** a tester, a model. Clients sent bulks of 13 MB, beside reads, to a writer and an indexer. The writer died in two of three runs. Without readers of the log, the indexer died in one of two.

**Cause.** The fixer's first run killed the writer. Its dump of 243 MB had these large arrays, by their shortest path from a root:

| Owner | MB | In the pool |
|---|---|---|
| Bodies, plain and inflated | 59 | Yes |
| Entries (`PendingEntry.entry`) | 43 | No |
| Parsed documents (`Write.doc`) | 40 | No |
| Unanswered messages to the writer (`Append.entries`) | 25 | No |
| The writer's cache | 16 | Yes |
| The writer's received messages, blocks and messages to brokers | 30 | One copy |
| Connections' inboxes | 9 | No |

`WriteMemory` counted only a bulk's lines, and up to 32 were free. So a bulk of 14 large documents took no room for its three copies. Reads of the log held nothing large in that dump.

**Fix.** A write of over 64 KiB takes three times its bytes in the same queue, and so in the pool. That holds for `_bulk`, single documents, `_append` and writes by query, on every node.
A single document whose caller has gone during a long wait is dropped, as a bulk is. No request counts for more than the most lines did, since the largest has to fit the least heap.

**Tests.** All four of `WriteMemoryTest` fail without the fix. The share of writes by query, and dropping a single document, have no test.
With the fix, both nodes lived in five of five runs of the tester's load, with twelve rounds in all.

**Cost.** A node of 256 MiB works on one bulk of 13 MB at a time. Others wait, and then get 429, or 503 with a key or for an `_append`. Speed was not measured.
In four of the five runs, some small writes got 429 too, and in one round of 4 s all did. The one run that kept their message shows the HTTP server's refusal. Whether its limit for bodies was reached, or the pool brimmed, was not traced.

**Wrong guess.** That reads of the log held much of it.

**Left.** The indexer's death had no dump; it runs the same gateway. By reading, the writer's further copies, inboxes and pages of the log have bounds outside the pool, as in [crash-4](crash-4.md).
A request that reaches the cap on its count holds more than is counted.
