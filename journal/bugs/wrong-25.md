# wrong-25: a get read an index whose name an alias had taken

**Found by** the testers of the core and of the clients, independently. They were models.

**How it showed.** The usual first migration adds the alias `shop` and removes the index `shop` in one request. A write to `shop` was acknowledged in the new index, and a
later get, at a node that had stalled for 0.15 s, answered 200 with the old price from the old one.

**Cause.** A gateway confirmed a name with the metadata only if its own copy called it an alias. It relied on the log to tell of an index's end, but the drop is logged
only after every writer is fenced, and writes go to the new index before that. The fix of [wrong-3](wrong-3.md) missed this.

**Fix.** Every get and `_mget` resolves its names by a confirmed state. Searches, counts and reads of mappings already did.

**Test.** `StaleAnswersTest.aNodeThatIsBehindDoesNotReadAnIndexWhoseNameAnAliasHasTaken`, which fails without the fix. A first draft passed without it, since it began to hold the node's messages too late.
`AliasesTest` expected a get by an index's name to be answered with no metadata, which is this bug. It now expects a 503.

**Cost.** One more round trip to the metadata before a get, shared among those that come together. It was not timed alone.
