# wrong-2271: with a short retention, a resend of deletes in many indexes may get 500

**Open. Found by** a model, while it fixed [wrong-2103](wrong-2103.md).

**How it shows.** The retention is under five minutes, a keyed bulk deletes in more than five indexes, and two or more of them come or go before its resend. Unless none or all were absent at first, the resend gets `outcome_unknown_exception`. Nothing is logged twice.

**Cause.** Cleanup has taken the claim, and there are too many that it can have been to offer each.

**A fix** would keep the claim's content in the shard's table of producers, which changes the checkpoint's format.

**Test.** `KeyedResendTest.deletesInManyIndexesKeepTheirAnswersOnceCleanupHasTakenTheirClaim`, which is expected to fail.
