# crash-3: reads of large writes stopped every broker

**Found by** the tester of stress, a model: a takeover of 1,024 shards after large documents, an indexer's backlog of them, and many readers of one large entry.

**Cause.** A read gets whole blocks, of up to 24 MiB, and every budget charged it what it had asked for, as little as one byte.

**Fix.** Each place that holds blocks now counts their real size.

| Where | How |
|---|---|
| A broker's `Reads` and `Gather` | A lane holds 12 MiB. What does not fit keeps its turn. Larger reads go one at a time, and a takeover's go first |
| The object log's `BlockSearch` | A run that is far larger than the read waits for room. Takeovers have their own |
| An indexer's `Feeds` | Slices larger than a page take turns. One that cannot be applied yet gives up its room, since it may be waiting for the shard that waits for it |
| `RecordEndpoints` | 429 while large pages hold 32 MiB. Only the records that are returned are decoded |
| `Refill`, `SegmentCopy` | Their copies share a budget |

A reader learns a block's size only from the answer, so `MemoryQueue.read` drops an answer that does not fit, and reads it again in its turn.

**Wrong guess.** Limiting how many takeovers run at once. At the worst size for each, 1,024 shards on an object store would take over ten seconds. A takeover keeps no block once it has
read it, so bounding the servers is enough.

**Tests.** `ReadsTest.readersOfOneByteAreChargedTheirWholeBlock` and `aTakeoverPassesTheReadersOfLargeBlocks`, `LargeBlocksTest`, `FeedsTest`, and `RecordsTest.pagesOfLargeWritesAreChargedTheirRealSize`.
`BrokerUpkeepTest.aRefillHoldsOnlyAFewLargeBlocksAtOnce` and `SegmentCopyTest` hold the budgets of refills and drains.

**Cost.** While a budget is full, a large block crosses the network twice. Not measured alone.
