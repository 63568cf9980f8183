# wrong-1710: a `move-bucket` that another had overtaken said that nodes use neither bucket

**Fixed** in 0.7.0. **Found by** a model that ran two moves at once on a real cluster under load.

**How it showed.** The later move finished, and the cluster was green. The earlier one then said `The move is unfinished, and nodes use neither bucket`, and offered the old bucket as a way to cancel it. No write was lost.

**Cause.** Every failure after the first commit got those words, and only the last commit noticed a rival. Until then the move fenced and audited whichever incarnations it found, those in the new bucket too.

**Fix.** Before each fence and audit, and after a failure, the move compares the labels' versions with those that it wrote. If they differ, it ends and says that it was overtaken. It still copies until its next audit.

**Test.** `BucketMoveTest.aMoveThatWasOvertakenSaysSoAndStoresNoEndsInTheBucketInUse`.
