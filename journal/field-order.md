# Which write chooses a new field's type

**The problem.** Types were chosen in the log's order within a shard, and by a race between shards. So `{"size": 42}`, sent after `{"size": "XL"}` had been acknowledged, could make the field a number,
and the acknowledged write was rejected ([loss-1001](bugs/loss-1001.md)). A fix needs an order across shards, and a way to keep to it. Only the chosen options were built, so the others have no numbers.

## The order

Two shards' logs are the same bytes whichever write was sent first, but for their timestamps. So an order is either made before the acknowledgement, or read from the dates.

| Option | Verdict |
|---|---|
| The writer holds a write until its fields are committed, as it does for a new index | Needs no clock. But writers would parse every document, and an outage of the metadata would refuse writes that the log takes today |
| Clients carry the latest date that they have seen | Misses two clients, or two gateways, that act in turn |
| Witnesses number the rounds that they see | A batch is durable before its round, so the number cannot be in it |
| Choose a type that takes all the waiting values | A later `"XL"` would beat an earlier `42`, and no type takes both an object and a value |
| **The timestamps** | Chosen. They are in the log, so every replica sees one order, and a write pays nothing |

A write is dated after it is sent, and acknowledged two round trips later. So the dates are in order if two writers' times differ by less than that. They could differ by 2 s, since a node used its own clock
while that was within a second of the median. Now a node keeps its time within the bounds that its readings give, which leaves at most its quickest trip to a source. With one writer's clock 0.6 s ahead, 6 of 48 writes were rejected before that change, and none after it.
The timestamps have since given way to a second time, which no step of the date moves: [loss-1040](bugs/loss-1040.md).

## Keeping to it

| Option | Verdict |
|---|---|
| Wait until all partitions have applied what is earlier, as a declaration does | One commit for each write of a load whose documents bring new fields, and a partition that is away stops all new fields |
| Partitions tell each other what they want | They know only the pages that they have in hand, and one that is away tells nothing |
| Propose the earlier write's fields for it | A patch may find no document, and a rejected write must choose nothing |
| **Read the unapplied writes of all shards, and yield only to one that disagrees** | Chosen |

Since 0.8.0 [each partition reports on its own writes](claim-reports.md), and the rest of this page describes the first form. `ClaimScan` asks for all tails once the write is in hand, and reads from what some replica has applied. `FieldClaims` keeps the earliest claim to each path and type. A write yields to an earlier claim of another type,
to earlier claims that need the last of the index's or the cluster's fields, and to an earlier patch whose fields only its document can show. Declarations find earlier writes' fields with the same `PossibleFields`.
They keep their own wait, since they have no place in the log.

A write yields only to earlier ones, so the earliest never waits. Three things could still have made a circle, and were found on paper:

- A replica that [overtakes](overtaking.md) proposes nothing. While it yields, it goes back to the log's order for one second in three.
- A large block that yields can hold the memory which the earlier write's block waits for. It is read again behind that one (`Feeds.giveWay`).
- The progress that indexers tell writers leaves out copies that are catching up. So they ask each other with a message of its own.

**A wrong guess** was that a long scan may count as a stall. A pass then skipped the write that it was scanning for, which had to wait behind a costly index's whole backlog. Two cases of `CostlyTenantTest` showed it.

## Costs

Real processes on 4 shared cores, with 16 shards on two indexers, set to 4 partitions. Each is one run, on a busy machine, so they show only the order of size.

| | Without the scan | With it |
|---|---|---|
| 60,000 documents with 4 dynamic fields, until all are searchable | 3.2 s | 3.2 s |
| The same with a new field in every 20th | 4.4 s | 6.2 s |
| One request after another, each with a new field | 78 ms | 79 ms |
| Of 400 writes in pairs, rejected with no fault, one indexer paused, and both | 2, 48, 77 | 0, 0, 0 |

- No field is made while any shard has no confirmed writer, or its unapplied writes cannot be read. Health says so after 5 s.
- While a partition has no replica that answers, each scan waits 0.5 s for one, and then reads that partition's log from its snapshot.
- A write that yields holds up its shard for a second at a time, and later writes with new fields in that shard until it is applied.
- A replica keeps up to a quarter of its buffer in claims, for 10 s, and as much in pages. Neither is counted in the heap's pool.
