# hang-39: a read beyond a segment's end kept health yellow

**Found by** a tester's reading, and reproduced in simulation by a fixer (models).

**How it showed.** A read of an open segment on objects failed, and the segment then ended below that offset. Health called the bucket unfit until the segment was cleaned up.

**Cause.** The service repeats a failed read until it succeeds or the segment is dead.

**Fix.** It stops once the recorded end shows that the offset does not exist.

**Test.** `DamageTest.aReadBeyondWhatTurnsOutToBeTheEndIsNoLoss`, in the object log, seen to fail first.
