# loss-16: after the upgrade from 0.2.0, a logged request of a made-up producer got 400

**Found by** the tester of the operator's tools, a model. 0.2.0 took a UUID as a producer's id. A resend across the upgrade got 400, which says that nothing is logged, so the client sent it anew and doubled it.

**Cause.** The first sweep dropped the receipts of ids that are dated over ten years ahead, however fresh they were.

**Fix.** They are kept until the producer has been idle for a day, as any other's are. No new such id is taken, so they stay bounded.

**Test.** `ProducerTableTest.aTableThatAnEarlierReleaseFilledWithIdsDatedAheadOpensAgain`. It had asserted the 400 for a resend; it now asserts the first answer, and the refusal after a day.

**A resend after that day** still got 400. All such ids now leave one trace, under a date that no sound producer has, and it is consulted only for ids that would be refused anyway. So the answer is 410. The same test shows it; it had asserted the 400.

**Cost.** In a shard that has had such ids, a new made-up one gets 410 and not 400. The format is unchanged.

**Left.** Ids that release 0.3.0 dropped left no trace, and still get 400.
That is [loss-936](loss-936.md).
