# crash-1: updates that asked for `_source` stopped every replica

**Found by** the tester of stress, a model: 5,000 updates of one document of 900 KB, in a bulk of 370 KB, and again at each restart.

**Cause.** A round of applying ended only when the store was full, and kept a whole source for each outcome. An answer joined any number of them.

**Fix.**
- A round ends after 4 MiB of documents read and outcomes. A shard that used those up goes last in the next, and keeps its decoded page.
- Recent sources have a budget of their own, so they push out nobody's outcome.
- An answer has sources only if the request wants them, and only 32 MiB of sources and reasons. Notes are read in steps.

What is logged means what it did, so a cluster that such a record has stopped replays it with nothing skipped.

**Elsewhere.** `_rejections` and the waits of deletions fetched sources that they never used. Reasons count toward the same limit.

**A tester's find against the fix.** The limit was for each request, so bulks that waited for a refresh filled the gateway, and concurrent ones pushed out each other's sources. Requests now take turns (`WriteMemory`), and
an indexer's partitions share one budget.

**Filters.** At first documents counted whole, since only the gateway had the filter, so 80 updates that each asked for one number of a large document got 500. The indexer now filters. At first it did so on its apply lane, and a tester stopped every replica for a minute with 200 patterns; filters with a star or over 16 paths now have a thread of their own, and each question has 7 s. Moving all there let the apply lane outrun them. A filter also skips what no pattern can reach. No test shows that thread. [hang-32](hang-32.md) bounds its work.
That was not enough, since the whole sources had been forgotten by the time the last was applied. So a question with filters takes them round by round, while its answer is under 2 MiB (`WantedOutcomes`).

**Tests.** `ActionsTest.updatesThatReturnTheirSourceTakeTurnsForMemory`, `RoundsTest`, three in `OutcomesTest`, and `ReturnedSourcesTest`.

**Cost.** An update past the limit is applied and answered as usual, with `get.error` in place of its source: the gateway cannot know a document's size before it logs the write.
At first it got a 500, which hid its result and version and invited a resend. Sources may take a twelfth of an indexer's heap. Speed was not measured.

**A race that other changes uncovered.** A replica could apply a whole bulk before the gateway's question came, and push out all but its last sources. `ReturnedSourcesTest` had passed by the order of its events.
Applying now waits up to 0.1 s before it pushes out sources that young.

**Left.** An answer with over 32 MiB of sources still lacks some, which is a stated limit. So may a smaller one whose whole documents pass an indexer's budget before they are asked for, as when several gateways
ask for much at once. A keyed update keeps its whole source on disk for ten minutes. Other indexes in the same shard wait for the costly writes before theirs.
