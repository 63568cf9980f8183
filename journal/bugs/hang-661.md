# hang-661: on full cores, a usual load of searches stayed refused

**Fixed** in 0.6.0. **Found by** a model, on real processes, while fixing [hang-202](hang-202.md).

**How it showed.** While feeds filled the cores, queries that were answered within a second fell from about 400 a second to 105, and many got 429. In another run the search workers of low priority ran for 0.06 cores, and waited for a core 70 times as long.

**Cause.** A token whose queue stands is run only at low priority. On full cores those workers hardly run, so the queue goes on standing while the ordinary workers idle.

**Fix.** An overloaded token that is served under four fifths of its usual rate may use half of the ordinary workers for 5 s.

**Cost.** For that time its searches compete with writes. `query-overload.json` and `search-flood.json` have not been run since.

**Not shown.** That it helps real processes: a run with it still lost 7% of its queries, the first at a gateway. Nor that this caused the run of `query-overload.json` that [served 3%](../search-window.md) when other work came onto its cores.

**Wrong guess.** That those workers held up the collector's pauses. Reaching them took at most 6% of the time.

**Test.** `SearchWorkersTest.aUsualLoadIsServedAgainThoughFeedsLeaveTheBackgroundNoCpu` serves none of 500 searches without the fix.
