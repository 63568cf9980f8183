# wrong-2271: with a short retention, a resend of deletes in many indexes may get 500

**Fixed** from level 6. **Found by** a model, while it fixed [wrong-2103](wrong-2103.md).

**How it shows.** The retention is under five minutes, a keyed bulk deletes in more than five indexes, and two or more of them come or go before its resend. Unless none or all were absent at first, the resend gets `outcome_unknown_exception`. Nothing is logged twice.

**Cause.** Cleanup has taken the claim, and there are too many that it can have been to offer each.

**Fix.** If such a request finds any index absent, its claim says only that. Further claims, its parts, settle five names each, so every one can be guessed in 32 trips. Each delete is judged by itself, so different copies may settle different parts.
Keeping the claim's content in the shard's table was not built: its rows have a fixed size, and the content has none.

**Cost.** Such a request takes one more trip to the log, and one record and one key for every five names. Once cleanup has taken the claim, other actions in over five indexes still get the 500 and not a 409, since the claim may be from below level 6.

**Tests.** `KeyedResendTest.deletesInManyIndexesKeepTheirAnswersOnceCleanupHasTakenTheirClaim` and `theyDoSoWhileTheLogHasItsPartsAndOnceAllTheirIndexesExist`.
