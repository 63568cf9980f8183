# wrong-113: health gave a recoverable age that was too low

**Fixed** in 0.5.0, before that field was released. **Found by** an independent tester (a model), on real processes.

**How it showed.** After `archive=off`, a drain to brokers and `archive=on`, health gave an age of 32 s. Losing the brokers then cost 109 and 120 of 120 writes that were 69 s old.

**Cause.** Indexers and services count from when they first see a write exposed. That is only a lower bound after a restart, or when old history leaves the bucket.

**Fix.** Each node says when its figure is such a bound, and health leaves those out. With none left the age is `null`.
The first answer was a sentence in the manual, which left the number wrong. An upper bound, such as the cluster's age, would turn health yellow at each restart.

**A second form,** which the next tester found: indexers dated a write when they applied it, so after a pause of 30 s the age was 30 s too low. One that lags now dates it from when it was last current.
The indexers' age also counts only while every partition has a replica that answers, and not while one has just woken.

**Tests.** `RecoverablePointTest.theAgeIsUnknownAfterADrainToBrokersOrARestart` and `writesThatCameWhileTheIndexersSleptHaveTheirTrueAge`.

**A third form.** Metadata members that woke from 12 s served the reports from before. For 3 s after a pause they now mark every age as a lower bound (`membersThatHaveSleptGiveNoAgeFromBefore`).
A node does the same with its own reports. `ProcessFigures` had repeated the one from before the pause as new, in 3 of 9 wakings.
Once, for 0.1 s after a service that could not archive had died, the age was 19 s for 65. Its shards were then in nobody's figure. The services' age now counts only while their reports cover every shard
(`theAgeOfAServiceThatDiesIsNotForgottenBeforeAnotherHasItsShards`), and the leader adds to each age how long ago it heard it. An instant in place of an age would need the nodes' clocks to agree.
