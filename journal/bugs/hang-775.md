# hang-775: an indexer cannot pass an accepted loss that no indexer had saved

**Open.** **Found by** a tester, a model, as part of [hang-720](hang-720.md).

**How it shows.** Indexers lose their uncommitted writes before `move-bucket --accept-loss`. Afterwards they wait for the lost positions, and say so, until the objects are put back.

**Cause.** The move records lost segments, but makes no gap of them, and indexers cross only gaps.

**Tried.** Nothing, for lack of time. A gap inside a chain must be crossed alike by every replica and restore.

**Test.** `AcceptedLossTest.anIndexerGoesOnWithoutWhatNobodyHas`, marked as a known bug.
