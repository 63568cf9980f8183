# loss-641: a rotten spare pack takes the place of a broker's sound copy

**Open.** **Found by** a tester, a model, on real processes.

**How it showed.** One broker died just before the others, and so lacked only the end of a segment. A bit flipped in an early spare pack of that segment, and the other two disks were lost.
After `recover --accept-loss` a read of that write got 503. The broker that had it sound then deleted it.

**Cause.** A rebuild, or a takeover after `declare-lost`, moves a whole segment to its packs if they reach further. `SpareSurvey` had read only the last pack.

**Tests.** `RottenPacksTest.aBrokersShorterCopyMendsThePacksBeforeTheyTakeItsPlace` and `theThirdBrokerMendsThePacksAfterTwoAreDeclaredLost`.
