# wrong-4: a write in the wrong shard split replicas

**Found by** the testers of the index and of stress, and by a reading; all models. A binary client could log a write in another shard than its id's, or an entry of two million writes.

**Cause.** `Entry.verify` checked only that an entry could be decoded.

**Fix.** It also checks the count, and each write's shard, id and document size. It hashes the names as readers decode them, since bytes that are no UTF-8 would otherwise give
one document two shards. An indexer decodes at most 100,000 writes of a page at a time, and a read over HTTP only those that it returns, so an entry of two million that is already logged stops nobody.

**Tests.** `EntryTest.anEntryThatNoClientWouldMakeIsRefusedByName`, and `UnsoundEntriesTest.aWriteInTheWrongShardIsRefusedAndTheRestOfItsMessageIsLogged`.
`EntryTest.writesSurviveEncoding` had put its writes in shard 3 whatever their id, and now puts them in their own.

**Cost.** The writer hashes each write's names; not measured alone.

**Left.** A misplaced write that is already in a log replays as it did. Only a client that hashes wrongly could have sent one.
