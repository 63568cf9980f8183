# wrong-1006: an indexer that woke far behind reported almost no lag

**Fixed.** **Found by** a tester, a model, once, on real processes.

**How it showed.** An indexer came back 21 minutes behind, and its `lag_millis` was near 0.

**Cause.** The lag was the age of the present probe of the tails, and waking begins a new probe. A replica that had just opened likewise counted from then, and one that was not open gave 0.

**Fix.** After a pause the lag counts from the last tails that the replica reached, until it has reached new ones. Until a replica has reached any, it is the age of the writes that it is reading, or the time that it has been closed.

**Could `max_staleness` be fooled?** Not by a paused or restarted process: it always counted from the last tails reached, and a replica that has reached none answers nothing.
But it could by a suspended machine, whose monotonic clock stops too. So a date that gains over a second on that clock now counts as a pause. A date that has merely leapt costs one probe, in which the replica refuses searches.
If a machine is frozen with both of its clocks, nothing in it can tell before its next probe, up to a second later.

**Not taken: refusing any search that is over 10 s old.** The manual promises that replicas which are only behind still answer, and each answer states its age. A bound would turn every backlog into an outage of search. A caller who needs one sets `max_staleness`.

**Test.** `LagTest.aPauseCountsAsLagUntilItsWritesAreSearchable` failed first in both forms. It reported 200 ms after a pause, and did not notice a suspension. No real machine was suspended.
`SearchFiguresTest.anIndexerThatStartsAgainLagsByTheAgeOfWhatItHasYetToApply` failed first too.

**Tried again** by a tester, a model, on real processes. After pauses of 6 and 12 s, `lag_millis` showed them, and a restarted indexer showed the age of what it replayed. None of 11,215 answers was older than its header or its `max_staleness`. No machine was suspended.
