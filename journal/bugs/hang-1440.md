# hang-1440: a sound copy followed a starved leader out of service

**Fixed. Found by** a model, in the threads' records of a run with 13 partitions of 6 copies, on hosts that had lost up to half of their CPU.

**How it showed.** Two of three searches were refused throughout, while the indexers' machines were a third idle. One partition had four starved copies, which limits every search. Its soundest copy, with 2.3 of 5 cores idle, ran no search for up to 8 s at a time.

**Cause.** That copy took its segments from a starved one. So it was behind, and therefore called itself slow; between two slow copies the first leads. Past 3 s of lag it took no searches.

**Fix.** A second copy whose text has waited 3 s, that has applied all that its slow leader has, and has room for more text, leads for 5 s. If it is fresh by then it stays. Otherwise it tries again after 15 s. At first it tried from 1.5 s, and so changed leaders all through a paced flood.
In simulation it was fresh after 3 s, where it was still 5 s behind after 30 s.

**Wrong guesses.** That workers idle because only the loop hands them searches: on that partition's other copies they waited for a core instead. And that the window closed for delay on the wire: it heeds only the copies' own queues.

**What it does not mend.** That partition needed about 10 cores for all searches and had about 8. Nothing moves a partition's copies off starved hosts. The fix was not run on machines. On real processes a tester, a model, starved both copies' inverting until they were 10 s behind, and freed the second: it was fresh within about 2 s, and the replicas ended equal.

**Test.** `FollowingTest.aSoundCopyThatOnlyItsSlowLeaderKeepsBehindTakesOver`, which failed before.
