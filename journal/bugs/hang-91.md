# hang-91: pacing outlasted its cause, and held writes for seconds

**Fixed** in 0.5.0, before pacing was released. **Found by** `worst-day.json` on 12 cores, and by [a zone's return at full size](../full-size.md).

**How it showed.** After a fault had ended, and while text showed within a second, paced writes waited 8 to 13 s.

**Cause.** A window is 0.15 s of what the copy does while it is busy. Other shards keep it always busy, so that is just the rate which the window allowed. If a write takes longer than 0.15 s to pass the copy,
each window gives a lower rate and so a smaller window. Model replicas that take 0.25 s sank from 5,000 writes a second to 140. That the real runs had this cause is inferred.

**Fix.** The window widens, up to four times, while the copy lags by under a third of what is tolerated.

**Cost.** A flood's backlog can now stay near 0.5 s, and prices wait behind it. With slow reports a window can briefly be 2 s. No real flood has been timed since. Copies that lag by more than that, however little they get, still shrink their window.

**Test.** `ShardPaceTest.theLimitEndsAfterAStallThoughTheCopiesStayBusyAndTakeAQuarterOfASecond` fails without the fix.
