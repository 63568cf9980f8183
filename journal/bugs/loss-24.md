# loss-24: a broker that was cut off did not hear of it

**Found by** reading (a model), as a suspicion. It was reproduced in the simulator, and not on real processes.

**How it showed.** The third broker was cut off, and missed an acknowledged write. The writer died, and the other two brokers were declared lost. The shard went on from the third's end and gave the position again, although the manual says that it waits if the third was judged down.

**Cause.** A broker looked for a state that showed it down. If its heartbeat made it up again before it had fetched the metadata, both changes came at once.

**Fix.** A broker's row counts how often its run was judged down, and `Lapses` watches that count. Counting every loss of touch with the metadata would have needed no new field, but any election would then hold such a takeover for good.
The other roles act on being lost or on an epoch, which do not change back.

**A tester** broke that on real processes: the heir reached the broker over a second before the metadata did, and what a broker learns so long after a seal does not count. A seal now carries the count that its sender knows
(`aShardWaitsIfItsThirdBrokerIsSealedBeforeItHearsThatItWasCutOff`).

**Test.** `TwoBrokersLostTest.aShardWaitsIfItsThirdBrokerWasCutOff`; its second case fails without the fix.

**Cost.** One number in the row, which reads as 0 from old data.

**The rest.** A third broker that only the writer could not reach, for under 3 s, looks like one that missed nothing. With every witness gone too, that write's position was still given again. We had called this unfixable, since nothing tells the two cases apart.
But only the write has to be lost. A takeover with two lost holders now always skips 2<sup>32</sup> positions (`thePositionOfAWriteWithNoWitnessLeftIsNotGivenAgain`), and replicas that had applied the write are rebuilt (`GapCrossingTest`).
It does not use its announced segment then, because an adopter takes that segment's start for the end of the one before.
