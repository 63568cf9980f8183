# hang-697: patient producers outlasted a bulk in the line for turns

**Fixed.** **Found by** `FeedPacingTest.aBulkGetsItsTurnAmongProducersThatNeverLetUp`, once another change had reordered its events. [hang-202](hang-202.md)'s fix caused it.

**Cause.** Turns went in the order of asking. With nine producers ahead and 60 writes a second, a bulk got 429 nine times. That low rate looks like [hang-660](hang-660.md), which stays.

**Fix.** Every other turn goes to a request whose sender will soon give up. Patient producers can get half as many turns meanwhile.
