# One plan of the heap, and a limit on fields that follows it

**Problem.** Nine classes took their own fractions of the heap, and only tests added some of them up. Mappings were in no sum: 400,000 fields take 160 MB on every node, and a node may have 256 MiB ([crash-4](bugs/crash-4.md)).

**Decision.** `HeapPlan` has the fractions, unchanged. A writer's and an indexer's plan list what is held beside the most data and beside the most requests, and the node checks both sums when it starts.
Mappings get what the first sum leaves. A node that cannot hold 600,000 fields, which is the limit with the deleted ones, says so in the metadata. `Capacity` takes the least.

A verdict still depends only on the log and the metadata. The first replica that finds no room commits a stretch, as before, and that now has the limit, so the reason is the same on every replica too.
A change of the limit conflicts with fields and stretches that were planned before it. Writes that were logged before 0.7.0 keep the limit of 400,000.

A new cache, or any structure that can be made again, calls `IndexerMemory.lendTo` with a weight. It divides the caches' share with the others, so no sum changes.

## Options

All were compared by arithmetic, and only the chosen one was built.

| Option | Result |
|---|---|
| Fixed shares that add up with no giving way | At 1 GiB an indexer's are 143% of the heap. Fields or requests would lose about a third |
| Each replica refuses by its own heap | Replicas would differ |
| The heap in `Member` | It changes a stored row, and a join could not be made to conflict with a plan of fields |
| The coordinator derives the limit from heartbeats | One more step, and no limit while it is down |
| A fifth of a writer's heap for mappings, taken from its tables | 400,000 fields from 853 MiB. But tables lose up to 18%, and a takeover waits while stored tables do not fit |
| A writer's mappings get exactly what is left | 256 MiB would hold twice as many as 384 MiB, where tables have just reached half of the heap. Chosen, with smaller heaps capped at that |
| Deleted mappings keep room for half of the limit | 400,000 fields would need 1.25 GiB or more |
| Deleted mappings keep room for one index, and more only above 400,000 | Chosen. Further ones take room, and stay restorable as before |
| The backlog counts as a request, for which large merges wait | A paused peer could hold up merges. It is only counted, and callers that fall behind give way |

**Cost.** A cluster with a writer or an indexer under 1 GiB takes fewer mapped fields than before. It waits for earlier writes from half of that lower limit on. Speed was not measured.
