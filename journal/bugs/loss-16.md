# loss-16: after the upgrade from 0.2.0, a logged request of a made-up producer got 400

**Found by** the tester of the operator's tools, a model. 0.2.0 took a UUID as a producer's id. A resend across the upgrade got 400, which says that nothing is logged, so the client sent it anew and doubled it.

**Cause.** The first sweep dropped the receipts of ids that are dated over ten years ahead, however fresh they were.

**Fix.** They are kept until the producer has been idle for a day, as any other's are. No new such id is taken, so they stay bounded.

**Test.** `ProducerTableTest.aTableThatAnEarlierReleaseFilledWithIdsDatedAheadOpensAgain`. It had asserted the 400 for a resend; it now asserts the first answer, and the refusal after a day.

**Cost.** None.

**Left.** A resend after that day gets 400 and not 410. A trace of each such id would have to be joined with others, and would one day cover the dates of sound producers.
