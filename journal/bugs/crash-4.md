# crash-4: ordinary changes filled an indexer's heap

**Open in part;** the end says which.

**Found by** the testers of stress, review and records, which are models.

| What filled the heap | Fix |
|---|---|
| Changing columns, their new terms, and the old values that a merge's view holds | They count toward the budget of changed rows. Without room, a change indexes its document again |
| One write that loads many columns | Room is checked before each, and before any value changes |
| A batch's words, and multi-fields | `BatchCost` estimates them, and a refresh ends when they are too many |
| A join, or a checkpoint of a larger heap | `RestoredRows` indexes again what does not fit. Parents and their child share one budget |
| A split, or one more copy, beside many fields. A tester found it against this fix | The coordinator begins no change whose fields do not fit, and an indexer waits before it opens such files. Tests: `ReplicaMoverTest`, `FieldMemoryTest` |
| A full disk | The scrubber's timer kept each closed replica for minutes. It lets go |
| Budgets that added up to two heaps, and the gateway's to another | Each keeps its limit, and all share a `HeapPool` of two thirds of the heap. Caches shrink, requests get 429, applying waits, and changes make way for fields |

No wait is for memory that only the waiter could free: every user has a floor, merges wait for nothing, and a refresh that does not fit runs alone.

**Wrong guesses.** Having writes wait until a merge frees the columns: the next few load them again, so a large catalog would stall. A pool of three quarters: the serial collector's old generation is two thirds,
and it took a third of the node's time. Compacting fields only when a batch is refused: 60,000 fields then stayed at 166,000 copies, and squeezed all else.

**Tests.** `IndexerMemoryTest` replaces the test that added up the limits, which still overlap by design; it adds up what cannot give way, and what is held under every kind of load. `StoreMemoryTest`, and six more seeds of `StoreModelTest`.
The scrubber has no test but the case with the full disk.

**On real processes.** One indexer took changes of every price and keyword, a backlog of dense text, wide indexes, large pages, facets and large bulks at once. Before, it ran out of heap at 512 MB.
With the fix it lived, and caught up, at 512 MB (serial collector) and at 1 GB (ZGC). At 2 GB (G1) it lived in both runs, but had not caught up 500 s after the load, on four cores that builds shared. Most large requests got 429 or 503 meanwhile.

**Cost.** Changes have 30% of the heap in place of a third, and less beside many fields; past that, one costs what new text does. On a busy indexer with a small heap, large requests get 429 sooner.
Pages of the log are half as large. Speed was not measured.

**Left.** An indexer opens its own files whatever their fields, so it should not be restarted with a much smaller heap. The pool goes by estimates, and the last third of the heap is for what it does not count: a merge's copy of one column, terms' indexes, snapshots in transit and idle connections.
The pool can be overdrawn, since merges, HTTP bodies, one bulk and one document of 90,000 fields do not wait for it. The indexer's own part of that is less than the heap. With its gateway's,
it is more: fields at their limit, a wide merge and full HTTP buffers at one moment could still be too much.

**Open in part.** Two testers, both models, judged the pool's tests less strict than the sum of the limits that they replaced. So that sum stays, as `IndexerMemoryTest.anIndexersLimitsAddUpToLessThanItsHeap`, and is expected to fail.

**Still seen, and not traced.** A later tester, a model, sent 2,700 small documents with 3,000 dynamic strings in each of 18 indexes to two indexers of 256 MB. One ran out of heap over a minute after the last write,
in two runs of four with four partitions, and once with one partition while a split waited. No write was lost. So the split's guard holds, and was not the whole cause of the deaths that led to it.
The logs show the copies changing their source of segments every few seconds. The tester's guess is that a peer's segments take the room that is kept for a merge, while set-aside indexes are brought back into the same room.
No test forces that order; the sum above only shows that nothing rules such a death out.
