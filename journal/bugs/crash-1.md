# crash-1: updates that asked for `_source` stopped every replica

**Open in part;** the end says which.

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

**Tests.** `ActionsTest.soDoUpdatesThatReturnTheirSource`, `RoundsTest`, three in `OutcomesTest`, and `ReturnedSourcesTest`.

**Cost.** An update past the limit is applied, but gets a 500 that says so: the gateway cannot know a document's size before it logs the write. Sources may take a twelfth of an indexer's heap. Speed was not measured.

**Left.** Several gateways together can still outrun an indexer's budget, which gives such 500s. Documents count whole, since only the gateway has the filter: `ReturnedSourcesTest.onlyWhatIsReturnedCountsTowardTheLimit` is expected to fail. A keyed update keeps its whole source on disk for ten minutes. Other indexes in the same shard wait for the costly writes before theirs.
