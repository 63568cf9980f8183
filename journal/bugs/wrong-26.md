# wrong-26: a pattern missed an index that an acknowledged write had made

**Found by** a tester of the clients, who was a model.

**How it showed.** With the indexer 1 s behind, `remove_index` of `logs-*` got 200 and left `logs-2`, whose first write had been acknowledged. Adding an alias by that pattern left the index out for good.

**Cause.** A write makes its index when it is applied. A change of names waited for that only if it missed an index or took a free name ([loss-9](loss-9.md)). A pattern that matched any other index did neither.

**Fix.** A change that has looked at all indexes waits too. Reads of mappings and aliases do not wait: they show what has been applied, as a search does.

**Test.** `NameChangesTest.aPatternMatchesTheIndexOfAWriteThatIsAcknowledgedAndNotApplied`, which fails without the fix.

**Cost.** Such a change needs every shard's writer and a replica of each, and otherwise gets 503.
