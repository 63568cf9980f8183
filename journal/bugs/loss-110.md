# loss-110: a drain to brokers takes archived history out of the bucket

**Fixed** in 0.5.0, before `archive=on` was released. **Found by** an independent tester (a model), on real processes.

**How it showed.** Under `archive=on`, every broker was lost 5 s after a drain to them. In two runs, 91 and 105 of 120 writes that were over 70 s old were gone after `recover`, while health had been green with a recoverable age of 28 s.

**Cause.** The commit that adopts a copy makes its original dead, on objects or in spare packs. The copy is packed only at its shard's next turn, after any backlog.

**Fix.** Each copy is packed, read back and listed before it is adopted, and the metadata refuses any other while the archive is on. At first such drains were refused.

**Tests.** `SparePacksTest.aDrainToBrokersTakesNoHistoryOutOfTheBucket`, and `StaleGroundsTest.aCopyThatTheBucketLacksIsAdoptedOnBrokersOnlyWhileTheArchiveIsOff`.
