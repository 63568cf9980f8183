# wrong-18: a read that named no position got 410

**Found by** the tester of the core, a model, with no fault: four clients read without `from` under a short retention.

**Cause.** The gateway put the head in place of the missing position, and cleanup moved the head before the read was served.

**Fix.** Such a read starts again from the new head. One that names a position still gets 410.

**Test.** `RecordsTest.aReadFromTheHeadFollowsTheHeadWhenCleanupMovesIt`. **Cost.** None.
