# hang-1151: a pause long ago stopped writes in an outage of the metadata

**Fixed** before 0.7.0's release. **Found by** a tester, a model, by reading, and shown on real processes. The fix of [loss-858](loss-858.md) made it.

**How it showed.** An idle, lone service was paused for 3 s. Health was green for 25 s, the metadata then stopped, and no write was acknowledged.

**Cause.** `Awakening` asked for news only at the next put of data, however much later that came.

**Fix.** It also asks in each round of the bucket's checks, so about 10 s after the pause at the latest. **Cost:** one round trip for each pause.

**A wrong guess.** Two first tries passed, since the service stores a window some 30 s after its last write, and that put fetched the news.

**Test.** `LiveCopyTest.aSleepLongBeforeAnOutageOfTheMetadataHoldsUpNoWrite`, which failed before.

**Tried again** by a tester, a model, on real processes. Every node was frozen twice, and the metadata was killed 14 s later. A write was acknowledged at once. The service had archived metadata meanwhile, which may itself have fetched the news.
