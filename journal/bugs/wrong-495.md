# wrong-495: a node used its own clock until it had read the others'

**Found by** a tester, a model, by reading. Shown in the simulator.

**How it showed.** A node started with a clock that was two days off. Until it had read other clocks:

| It | So |
|---|---|
| Took `now` in a search from its own | The search missed documents |
| Dated an index's deletion | A restore of an instant before the deletion got 404 |
| Dated a base, as a coordinator | That date decides which instants cleanup has passed |
| Judged a token's expiry | An expired token was taken, if the clock was behind |

That usually lasts for milliseconds, but for as long as the other clocks are out of reach.

**Cause.** `Metadata.nowMicros` falls back on the wall clock, and only takeovers asked `knowsTime` first.

**Fix.** `Access.begin`, with which every request about documents and indexes starts, waits for the time. So do the end of a deletion and the pinning of bases. A token that expires gets 503 meanwhile.

**Left as it is.** Dates in `history`, which decide nothing. A producer's id with a wrong date is refused with 410, and nothing is logged twice.

**Tests.** `UnsetClockTest`, and `TokensTest.aNodeThatHasOnlyItsOwnClockTakesNoTokenThatMayHaveExpired`. All four failed first.

**Cost.** A node that cannot learn the time answers such requests with 503.
