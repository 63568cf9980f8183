# hang-33: a follower that had fallen behind could stay behind

**Fixed.** **Found by** the random simulator, with seed 106, after an unrelated change had shifted its draws. A fixer (a model) traced it.

**How it showed.** One copy of a partition applied half as many writes as arrived, for good, beside a leader that kept up. Health stayed yellow.

**Cause.** The leader's segments were too far ahead to help it. Yet each time its buffer was full, it waited over a second for them before it inverted for itself. That caps it at a buffer or two in that time.

**Fix.** A follower that is behind the log and full inverts at once, if its leader is fit. Under a slow leader it stays patient, since that is overload.

**Test.** `FollowingTest.aFollowerThatHasFallenBehindCatchesUpThoughItsBufferIsSmall` fails without the fix. With a buffer of 16 KiB in place of 6 it did not, so the writes must outrun that cap. It was not tried on real processes.

**Cost,** unmeasured. Such a follower inverts text that its leader has inverted too.
