# crash-485: large blocks on many shards stopped an indexer, and a gateway

**Found by** a developer, a model, from a tester's lead after [crash-223](crash-223.md). Each of 40 shards had a block of 14 MB. An indexer of 256 MB that came back to them ran out of heap.
So did a writer of 256 MB, when 160 readers each asked it for one record.

**Cause.** `Feeds` and `RecordEndpoints` drop an answer that has no room, but nothing bounded the reads under way, and a backend answers with at least a block.

**Fix.** `LogReader` has turns for each backend: as many as the largest blocks that fit an eighth of the heap, and at least two. That covers every reader. A read that has waited for 10 s fails retryably in its turn.
Polls of a writer take no turn: one answer has 8 MiB and a block for all its shards.

**Tests.** `BackendReadsTest`. On real processes both nodes died without the turns, and lived with them.

**Cost.** Catching up on many shards from a slow backend takes longer: a node of 1 GiB has eight reads under way. Reads that hang keep their turns until they time out, which delays other reads of that backend. Speed was not measured.

**Left.** The turns are outside the pool. Answers of many writers can still arrive together.
