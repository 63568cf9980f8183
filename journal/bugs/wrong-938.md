# wrong-938: some rejections outlived their index

**Fixed.** **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it showed.** After a name's second or later deletion, `GET /_log/rejections` still listed its malformed writes, until cleanup took them.
A user can cause that: the Java client marks a write as orphaned if its index was deleted while it was on its way, and indexers reject that as malformed. A binary client can also send too long an id, or bad conditions.

**Cause.** `Effects` recorded these under the bare name, which is the scope of the first generation. A drop forgets only its own scope.

**Fix.** From the fifth rules on, they are recorded under the name's present scope in that shard. A name that is not valid has no scope and no deletion, and stays as it is.

**Test.** `RejectionsTest.aDeletionForgetsOrphanedAndFlawedWritesUnderANameThatWasDeletedBefore` was seen to fail first.

**Cost.** One look-up of the scope for each such write. No format changes.

**Left.** What earlier releases logged keeps the bare name, so that a replica which replays it agrees with one that has it in its files. Those entries are true, and go with cleanup. No test shows them.
