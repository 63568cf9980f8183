# wrong-1671: a move into the mirror's bucket ended the mirror

**Fixed** before any release. **Found by** a model as tester, on real processes.

**How it showed.** `move-bucket` took the mirror's bucket as its target, and the mirror stopped. Its lag grew, but nothing said why, and `promote` lacked the later writes.

**Cause.** Only `mirror` checked that the two buckets differ.

**Fix.** The move is refused. Like that check, it compares the buckets' addresses, so another name for the same bucket passed until [loss-2008](loss-2008.md).

**Test.** `BucketMoveTest.aMoveIntoTheMirrorsBucketIsRefused`.
