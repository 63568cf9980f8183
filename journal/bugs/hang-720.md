# hang-720: after an accepted loss, indexers waited for the lost log and did not say why

**Fixed** in 0.6.0. **Found by** a tester, a model. [hang-244](hang-244.md)'s fix caused the silence.

**How it showed.** A bucket lost recent objects while the indexer had every document. After `move-bucket --accept-loss` and its restart, searches got 503, and health said only "catching up".

**Cause.** The indexer restarted from a commit before the lost part. Only the object log had reported the loss, and it leaves accepted ones out.

**Fix.** A move that accepts a loss first has the indexers of those shards commit, and stays unfinished if it cannot. An indexer that is past such a loss uploads a snapshot at once. One that waits gives its last read error.

**Cost.** If all of such a partition's indexers are down, the move needs one started, or all declared lost.

**Wrong guess.** Deleting the objects was not enough for a test: the service stored them again from memory.

If no indexer has the lost part, see [hang-775](hang-775.md).

**Tests.** `AcceptedLossTest`.
