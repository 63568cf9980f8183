# wrong-6: a swap that deleted the old index reordered or ended a Java producer

**Found by** the tester of suspects, a model, and in the project's own records. With one writer paused, calls were logged behind later ones, or the producer failed with `CONFLICT`.

**Cause.** Writes that had not reached the deleted index were sent to the new one. That is another shard, which may already hold the producer's later calls.

**Fix.** They stay in their shard, as they do when the old index is kept. They are marked as orphans, which every indexer rejects, on record, so they bring no index back. These calls came before one that
the old index took, so they were made before the swap, and now share the fate of the calls around them. Later calls no longer wait for them.

**Why not move them.** Once a later call is in the target shard, no position there keeps the order. Even a producer of one name gets there, since its shards run side by side.

**The same mistake elsewhere.** The rest of an `_append` or a keyed request still moves. Its producer sends one request at a time, and the rest is refused if a later one is logged.
A record with malformed conditions could create its index ahead of its turn, and no longer does.

**Tests.** `AliasFeedsTest` now holds Java producers to one order in each shard and one index for each call, also through deletions; each of its six such seeds fails without the fix.
`AliasWritesTest.aWriteWhoseIndexIsDeletedDoesNotFollowItsProducersLaterOneIntoTheNewIndex` and `aProducersCallGoesToOneIndexEvenIfThatIsDeletedHalfWay` replace two tests that asserted the move and the failure.
`DeletingTest.anOrphanedWriteIsOnRecordAndMakesNoIndex`.

**Cost.** Such writes used to reach the new index, and now show as rejections of the old name. Consumers see them after the drop, with conditions. A Java client of 0.3.0 behaves as before.

**A first write that a new alias overtakes** has no old index to stay with, so it moves. It could then follow later writes to other indexes in its new shard, because only the index was compared.
Now each lane knows its last logged call, and a call that would land behind that is refused as `INVALID` with nothing logged; the producer goes on. A call that is logged in part still ends its producer, with `CONFLICT`.
Tests: `AliasWritesTest.aWriteThatAnAliasOvertakesIsNotMovedBehindLaterWritesToOtherIndexes` and `aCallThatIsLoggedInPartEndsItsProducerInstead`. They replace one that wanted both calls acknowledged in order, which cannot be once the later one is in the shard.

**Not chosen.** Orphaning that write would reject a sound one although nothing was deleted. Holding later calls until each name's first write is acknowledged would let one dead shard stop the whole producer.

**Cost of that part.** Such calls used to be logged out of order, and now fail. It takes a producer that writes to several names, and whose first write to one races an alias of that name.
