# loss-27: a leap of the cluster's time forgot keys and cut the retention short

**Fixed.** **Found by** reading (a model), as the suspicion "three of five clocks are wrong". Shown in the simulator.

**How it showed.** With three clocks set 10 minutes ahead, a keyed write that was 10 s old was logged again. With 50 hours, cleanup deleted a log of seconds under a retention of 48 hours; it still waited for consumers.
On one machine a single clock is all five.

**Cause.** The cluster's time must follow most clocks, or it could never be corrected, and every age was a difference of two dates.

**First fix.** `ClusterClock` remembered its steps of over 5 s, and could say what it read a while ago. Keys and segments expired only once they were old by that too.

**A new tester broke that fix** on real processes. It went by the first step only, so a segment that ended while the clocks were 2 h behind was deleted once they were corrected. It now goes by the lowest setting of the period.
The same tester found that the rest of a keyed request was refused as expired after a leap; that check now goes by the same time.
My runs with clocks set back had ended no segment meanwhile.

**Not taken.** Moving the time only when all five agree would split the running nodes from those that start later, and do nothing for one machine. Slewing never catches up with a day.

**Another tester** started a machine once with its date three days ahead, and a log of one minute was deleted. A process that starts after a leap has seen no step.

**Fix.** The steps are gone, and nothing ages by a date: see [Ages in running time](../running-time.md). That covers the log, keys, idle producers, replicas' notes and retired mappings.

**Tests.** In `WrongClockTest`, `aRestartWithAWrongDateNeitherShortensNorProlongsTheRetention` and `aWriterThatHasStartedSinceALeapForgetsNoKeyEarly`. Also `keysAndProducersAgeByRunningTimeWhateverTheDate`,
`TrimmerTest`, `OutcomesTest.aLeapOfTheDateForgetsNoDeletionAndNoKeyedOutcome` and `DeletingTest.aLeapOfTheDateRemovesNoRetiredMappingEarly`.
