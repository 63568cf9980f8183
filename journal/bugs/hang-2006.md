# hang-2006: a removal left two of three seats in one zone

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes.

**How it showed.** Five members lay in three zones, and one was removed. Health was green, and the loss of a zone stopped the metadata.

**Cause.** The leader kept the first three on the list.

**Fix.** `SeatSpread` chooses by zone, and then by machine, for the leader and for `recover`. A spare takes a seat if that thins out a zone that has a majority, which also mends a cluster that is in that state.

**Cost.** One election for such a swap. If the members themselves lie in two zones, health stays green: no choice of seats helps there.

**Test.** `SeatingTest.theSeatsThatAreLeftLieInDifferentZones` and `aSpareInAThirdZoneTakesOneOfTwoSeatsThatShareAZone`.
