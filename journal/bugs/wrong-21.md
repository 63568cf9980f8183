# wrong-21: a declared mapping overtook an acknowledged write

**Found by** a tester of clients, a model. An `_append` to a new name got 200, `PUT /INDEX` then got 200 too, and its mapping rejected the write: in a fifth of tries, with no fault.

**Cause.** That of [loss-9](loss-9.md). A write makes its index and fields only when it is applied, and a declaration looked only at the metadata.

**Fix.** `PUT /INDEX`, and a `PUT /INDEX/_mapping` that adds a field, first wait until every earlier write has been applied (`EarlierWrites`). A write that overlaps the request may come after it, so nothing is reserved.
If the indexers take over a second, the gateway also reads the log since the last snapshots, if that is short, and goes on if it has no write that could make the index or those fields.
At first any write to the index counted, so `load` could add no column while the indexers were down; a tester found that.

**Not chosen.** Waiting alone: no index could be made while the only indexer is paused. Giving up the wait after a time, which is the bug again.

**Test.** `NameChangesTest.aDeclarationDoesNotOvertakeAnAcknowledgedWrite`.

**Cost,** not measured. Both requests ask every shard for its tail. They get 503 while a shard has no writer, or while a shard's replicas are all 10 s behind and the log is long or has such writes. `load` of new fields then fails after 60 s.

**The same mistake elsewhere.** Declaring a dynamic `long` did not wait, although an earlier fraction was about to widen it: `long` got 200, and `double` 400. It now waits too. `NameChangesTest.aDeclaredLongDoesNotOvertakeAnAcknowledgedFraction`.

**Two leads of a later tester.** The reading took a repeated drop for the end of an index, and so overlooked the writes before it. A drop that is sent anew is now marked by its id (`aDeclarationDoesNotOvertakeAWriteThatARepeatedDropFollows`).
And each request read pages of up to 16 MiB by itself; a gateway now reads two at a time. `manyDeclarationsReadTheLogInTurn` shows only that all get their turn.
