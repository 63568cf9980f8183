# hang-25: a put that only a left-out store has failed reads

**Fixed** in 0.6.0, as far as a right answer exists. **Found by** a reading of the fix of [crash-7](crash-7.md), and reproduced in simulation by a fixer (models).

**How it showed.** A key that had an object was put again, unacknowledged, on one bundled store alone. The others then left that store out. While its disk hung, every listing through it failed.
So they did for 1.2 s after any return. A put of a new key does no harm, since the others are witnesses against it.

**Cause.** A read must have the newest entry copied before it answers, and the others had promised to take nothing so old, except in a comparison of all.

**Fix.** Any quorum may answer. So if the copying fails, the read asks once more without that store (`Quorums.read`). A GET also no longer gives up because one holder has a newer entry than the quorum's (`ObjectRead`).

**Test.** `AbsenceTest.anUnacknowledgedPutOnANodeThatStaysLeftOutFailsNoRead` fails without either half.

**Cost.** One more round for a read that had failed before.

## With another store dead

If another store dies just as that one returns, listings that cover the key failed until the dead one was back.

**Fix.** As a last resort, a listing shows the key with its older object, if a holder has kept that although its horizon has passed the newer one. A confirmed delete between the two would have reached that holder. An unconfirmed one on the dead store makes this a late listing, which every user of a bucket allows for.

**Test.** `AbsenceTest.listingsGoOnWhenANodeDiesJustAsAnotherReturnsWithAnUnacknowledgedPut` fails without it. A delete of the key goes on too.

**Cost.** Such a listing first waits for the call to the dead store to fail, for up to 5 s.

**What still waits for the dead store** is [hang-863](hang-863.md). Tombstones stay. A listing still fails if the store died in the very pass that barred the put, before the horizon rose, since the key may then have a confirmed delete. A GET of that one key fails, and so a takeover that needs that object waits. For the GET, three ways were worked through on paper, and each can give a wrong answer:

| Way | Fails because |
|---|---|
| Answer with the older object | The dead store may have copied the newer one, and shown it |
| Copy the newer one after all | The dead store may have a late tombstone between the two, and is then a witness against what has been shown |
| Put it again under a new version | If it was acknowledged, that can undo a later delete |
