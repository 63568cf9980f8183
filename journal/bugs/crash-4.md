# crash-4: ordinary changes filled an indexer's heap

**Open in part.** All nine cases pass, but the budgets still overlap.

**Found by** the testers of stress, review and records, which are models.

| What filled the heap | Fix |
|---|---|
| Changing columns, their new terms, and the old values that a merge's view holds | They count toward the budget of changed rows. Without room, a change indexes its document again |
| A batch's words | `BatchCost` estimates them by the analysers of the mapping, and a refresh ends at a sixth of the heap |
| Multi-fields | `BatchCost` counts them |
| A join, which restored all its parents' changed rows | It indexes them again as it opens |
| A full disk | The scrubber's timer kept each closed replica for minutes. It lets go |

**Wrong guess.** Having writes wait until a merge frees the columns. The next few writes load them again, so a large catalog would stall. Indexing again needs no merge.

**Tests.** `StoreMemoryTest`, and six more seeds of `StoreModelTest`. The scrubber has no test but the case with the full disk.

**Cost.** Past the budget a change costs what new text does, and shows within about a second. A backlog on a small heap makes smaller segments. Not measured.

**Left.** The budgets add up to about two heaps: `FieldMemoryTest.anIndexersBudgetsAddUpToLessThanItsHeap` is expected to fail. Scaling them down was not tried, since it would stall clusters that work today (hang-14); they need one pool.
Opening a checkpoint loads its columns whatever the budget, and one write may load many at once. Parents and their child each have a full share while it is built. A merge's own copies of columns are not counted.
