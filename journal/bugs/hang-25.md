# hang-25: a put that only a left-out store has failed reads

**Open in part.** **Found by** a reading of the fix of [crash-7](crash-7.md), and reproduced in simulation by a fixer (models).

**How it showed.** A key that had an object was put again, unacknowledged, on one bundled store alone. The others then left that store out. While its disk hung, every listing through it failed.
So they did for 1.2 s after any return. A put of a new key does no harm, since the others are witnesses against it.

**Cause.** A read must have the newest entry copied before it answers, and the others had promised to take nothing so old, except in a comparison of all.

**Fix.** Any quorum may answer. So if the copying fails, the read asks once more without that store (`Quorums.read`). A GET also no longer gives up because one holder has a newer entry than the quorum's (`ObjectRead`).

**Test.** `AbsenceTest.anUnacknowledgedPutOnANodeThatStaysLeftOutFailsNoRead` fails without either half.

**Cost.** One more round for a read that had failed before.

## What is left

If another store dies just as that one returns, listings that cover the key fail until the dead one is back, and tombstones stay.
`AbsenceTest.listingsGoOnWhenANodeDiesJustAsAnotherReturnsWithAnUnacknowledgedPut` is expected to fail. Three ways were worked through on paper, and each can give a wrong answer:

| Way | Fails because |
|---|---|
| Answer with the older object | The dead store may have copied the newer one, and shown it |
| Copy the newer one after all | The dead store may have a late tombstone between the two, and is then a witness against what has been shown |
| Put it again under a new version | If it was acknowledged, that can undo a later delete |
