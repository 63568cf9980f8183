# loss-2003: a lifecycle rule that the mirror's bucket got later was never seen

**Fixed** in 0.8.0. **Found by** a model as tester, on real processes and a mock of S3.

**How it showed.** A rule for `GLACIER` was added after `mirror --to`. Health stayed green, and the promoted cluster could not start.

**Cause.** The bucket's trial ran only when a service took the claim. No answer about an object names a transition.

**Fix.** `MirrorWatch` repeats the trial every 20 s, as for the cluster's own bucket. A harmful rule voids the lag, and any other fault shows in health. An object that has gone cold counts as damaged, and is copied again.

**Cost.** About 15 small requests in 20 s.

**Tests.** `MirrorTest.aRuleThatTheBucketGetsLaterVoidsTheLagUntilItIsRemoved` and `aPackThatRotsOrIsNoLongerServedIsCopiedAgain`.
