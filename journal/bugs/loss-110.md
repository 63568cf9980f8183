# loss-110: a drain to brokers takes archived history out of the bucket

**Fixed** in 0.5.0, before `archive=on` was released. **Found by** an independent tester (a model), on real processes.

**How it showed.** Under `archive=on`, every broker was lost 5 s after a drain to them. In two runs, 91 and 105 of 120 writes that were over 70 s old were gone after `recover`, while health had been green with a recoverable age of 28 s.

**Cause.** The commit that adopts a copy makes its original dead, on objects or in spare packs. The copy is packed only at its shard's next turn, after any backlog.

**Fix.** The metadata refuses a drain to brokers while the archive is on, and the archive while such a drain runs. The operator turns it off for that long, and the drained history is safe again once the lag has next fallen. Until then [health gives no age](wrong-113.md).

**Not built.** Packing each copy before it is adopted would allow both at once. It needs a new request from the coordinator to the services.

**Tests.** `SparePacksTest.noDrainTakesHistoryOutOfTheBucketWhileItIsArchived` fails without the fix, and `historyThatWasDrainedToBrokersIsArchivedAfterwards` follows the way that remains.
