# wrong-39: three figures of the console misled

**Found by** a tester, a model, in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Resends counted as writes | The meter counted answers | It counts released batches. Waits are still those of answers | `DuplicateTrapsTest.resendsDoNotCountInTheRateOfWrites` |
| A current indexer and one 29 s behind had the same lag | An indexer's position as a consumer is that of its last snapshot | Its row shows the age of its searches | `ConsoleTest.anIndexersLagIsTheAgeOfItsSearches` |
| An order that moved nothing took away the last one's rollback, and its own said "16 of 16 shards are back" | Every order took its shards, and dropped finished plans | Such an order takes no shard, keeps the other plans, and says so | `PlansTest.ordersThatMoveNothingLeaveTheLastOnesRollbackAndDoNotPileUp` |

A first version let a bare `rollback` skip the empty order. A script that switches and rolls back would then have undone someone else's order, so the earlier one needs `--order`.

A later tester sent such an order twice. The second counted as the repeat of a finished order, and took the shards. A plan with no shards no longer counts so (`PlansTest.soDoesARepeatOfSuchAnOrder`).
