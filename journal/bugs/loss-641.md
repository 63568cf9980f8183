# loss-641: a rotten spare pack takes the place of a broker's sound copy

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** One broker died just before the others, and so lacked only the end of a segment. A bit flipped in an early spare pack of that segment, and the other two disks were lost.
After `recover --accept-loss` a read of that write got 503. The broker that had it sound then deleted it.

**Cause.** A rebuild, or a takeover after `declare-lost`, moves a whole segment to its packs if they reach further. `SpareSurvey` had read only the last pack.

**Tests.** `RottenPacksTest.aBrokersShorterCopyMendsThePacksBeforeTheyTakeItsPlace` and `theThirdBrokerMendsThePacksAfterTwoAreDeclaredLost`.

**Fix.** Before `SpareSurvey` offers the packs, `SpareProof` reads back all of them up to the brokers' end, copies what is damaged or missing from the brokers, and waits until it is listed.
That is the proof that a segment always needed to leave the brokers. A missing pack that the brokers can replace no longer hides the packs after it.

**Cost.** Such a shard opens only after those packs have been read, one by one. If one needs mending, the shard waits until the bucket takes the copy, and the brokers give all of that pack's blocks.

**It leaves** a rotten pack beyond the brokers' end, which is [hang-640](hang-640.md). Blocks that a broker holds beyond a hole of its own are not used for mending.

**A wrong guess.** A first draft had its own audit of every pack, which would have slowed each recovery from the bucket alone.
