# loss-800: a declaration overtook an acknowledged `set_nested`

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** The indexers were over a second behind. A `set_nested` or `add_nested` with a new field was acknowledged, that field was then declared with another type, and the write was rejected.
So was a write with any new field, if a declaration filled the index's 10,000. Reading found a third case: an `add` of which only the sum fits its field, beside a new one.

**Cause.** While indexers are behind, `EarlierWrites` reads the log to see whether a declaration may go ahead. It walked a nested patch's envelope as if that were the document,
compared only names, and took a write that did not fit as rejected.

**Fix.** It walks the patch's values at their path, counts the room that all earlier writes need, and leaves a write that does not fit to a replica.

**Test.** `EarlierWritesTest`, whose four cases fail without the fix.

**Cost.** While no indexer applies writes, a declaration also gets 503 if its index has an unapplied write that does not fit the mapping.
