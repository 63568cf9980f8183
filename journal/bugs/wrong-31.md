# wrong-31: reads said that an index did not exist, after its first write was acknowledged

**Found by** a tester, a model. With no fault, 131 of 300 reads after a first `_append` were wrong: `HEAD /INDEX` got 404, and an `_mget` found the document beside `index_not_found_exception` for other ids. R1, X1.

**Cause.** A write makes its index only when it is applied. A get waited for its own id's shard, and a description for none.

**Fix.** Before either says that an index is missing, it waits until every acknowledged write is applied. The description of one name can also read a short log, and so needs no indexer.

**Where else I looked.** `_mapping` and `_alias` share the fix, and so does `/_log/mappings`, which a tester found that I had missed. Creating, deleting and `_refresh` waited already. A search, and a listing by a pattern, may lag behind a write (R2), and so may miss its index.

**Test.** `NameChangesTest.noReadDeniesTheIndexOfAWriteThatIsAcknowledgedAndNotApplied`.

**Cost,** not measured. A read of a missing index asks every writer and a replica of each partition. It gets 503 after 10 s while some shard has no writer, and a get also while some partition has no replica that has caught up.
