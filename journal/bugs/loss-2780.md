# loss-2780: a deleted spare pack costs the rest of its segment

**Open. Found by** a tester (a model), on real processes.

**How it showed.** The bucket lost one of a segment's three spare packs, and then the brokers' disks were lost. After `recover --accept-loss`, the writes of the sound packs after it were gone too: 3 if it was the middle one, and 8 if it was the first. A flipped bit in a middle pack cost one write.

**Cause.** The survey of spare packs (`SpareSurvey.ifLonger`, `PackReach.last`) counts only those up to the first that is missing. So the segment ends there, before anyone looks for [holes](../holes.md).

**Likely fix.** At format 6, in a rebuild that accepts a loss, the survey goes on to the last pack. A pack is put only once all before it have been read back, so what is missing did exist, and can be treated as a damaged pack is. A draft passed both tests below, and held on real processes. It has had no review, and no run of the seeds tests.

**What stands in its way.** `SparePacksTest.aMissingPackEndsWhatComesBackOfItsSegment` demands today's behaviour: one gap from 1, where the draft gives gaps from 1 and from 3. It has to be replaced with a test as strict, which someone else checks.
The fix also has a cost. A missing pack that neither the indexers nor the takeover need lies in a gap today. Its readers would get 503 instead of 410 until it is put back or expires, and a drain or the mirror would wait for it.

**Tests.** `RottenPacksTest.aPackThatIsGoneCostsNoLaterWrite` and `norDoesThePackWithTheOpening` are expected to fail.
