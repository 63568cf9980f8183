# What was suspected in indexers

A model tried each of these. "Real" means unchanged processes, through HTTP and commands.

| Suspicion | What was tried | Result |
|---|---|---|
| Paging by score repeats or skips hits without a `preference` | Real. 60,000 products and 30,000 updates, deletes and changes of keywords. Two replicas in two zones, one killed for a part, so their segments differ. 250 random queries, with six pages through alternating nodes against one large page | Not shown: every hit and score was equal. [wrong-17](../bugs/wrong-17.md) had made the statistics exact |
| Copies log "cleaned up below position" during quick changes of layout | Real, once. 19 random orders for partitions and replicas in 2 minutes, with a retention of 2 s, under 1,525 requests of `add`s and upserts, and 417 counts after a refresh | Not shown: no such line, every count and counter was right, and the digests agreed. By reading, that line closes the copy, which opens again from a snapshot and refuses searches until it has caught up |
| Two copies follow each other | Simulated: one has not heard of a change of layout. `MutualFollowingTest` | They do, and no answer is wrong. Each indexes its late text itself, and the lag stayed under a second. Neither merges, so segments pile up, about 80 in two minutes, until it hears |
| `Lag.woken` refuses all searches if one tail cannot be confirmed | Real: a lone replica wakes while no writer runs. Also `LagTest` | It does, with 503, and answers rightly once a writer runs. That is needed, since it lacked an acknowledged write. Without a pause it refuses nothing |
| A replica that is cut off answers searches of any age | Simulated | Shown: [wrong-27](../bugs/wrong-27.md) |
| `Dictionary` leaks zstd contexts | Its class alone, with 10,000 threads | Shown: [crash-9](../bugs/crash-9.md) |
| The upgrade from 0.2.0 drops documents that only one replica had | Real | Shown: [loss-26](../bugs/loss-26.md) |

Reading for these also found [wrong-24](../bugs/wrong-24.md).
