# loss-28: a misdated producer of 0.2.0 could land twice

**Fixed.** **Found by** reading (a model). Shown on a checkpoint that 0.2.0 wrote, in `ProducerTableTest`; not on real processes.

**How it shows.** Under 0.2.0 a clock that was two days ahead issued a producer's id, and the shard then forgot that producer. After the upgrade its resend is refused for as long as its date lies ahead.
Once that date has come, the resend is logged as new. It takes a client that got no answer, and sends again only then, or that goes on after a 410.

**Cause.** All that 0.2.0 kept is a watermark: any id dated below it may have been forgotten. Right clocks give the same dates to new producers, and an id is only a date and a random number.

| Fix that was weighed | Against it |
|---|---|
| Refuse every unknown id below the watermark, as 0.2.0 did | The shard takes no new producer until that date, which may be a year away |
| Mark new ids in their random number, and refuse unmarked ones | Java clients of 0.3.0 make their own ids, and would be refused for as long. So would the ids that continue a request |
| Date new ids past the watermark | Every shard refuses or rations ids that are dated ahead, and clients of 0.3.0 take the cluster's time |

**Fix.** The second. Earlier Java clients are now refused anyway, and the ids that continue a request keep their mark (`ProducerId.derived`). `ProducerId.issue` marks the top 24 bits of the random number,
and `ForgottenProducers` refuses every unknown id without the mark up to the watermark.

**Cost.** Ids of the same microsecond differ in 40 random bits, not 64. One old id in 16 million bears the mark by chance.

**Test.** `ProducerTableTest.aForgottenProducerThatTheWrongClockIssuedIsStillRefusedOnceItsDateHasCome`.
