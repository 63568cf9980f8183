# hang-613: a round of witnesses never ended

**Fixed.** **Found by** a tester, a model.

**How it showed.** Every node but the writer and the brokers was paused under load. In 2 of 36 pauses the writer acknowledged nothing until two more nodes ran again.

**Cause.** `WitnessRounds` kept one time for each node that owed an answer. An answer to an earlier round removed it, though the current round's note was still open.
If the node then fell silent, it never counted as silent, and the round waited for it. A note that failed at once, before that answer, had the same effect.

**Fix.** A round keeps its own time of telling, and every 20 ms counts each node that has not answered it as owing since then. All rules that wait for silence rest on that.

**Test.** `StandInsTest.writesGoOnWhenAWitnessAnswersAnEarlierRoundAndThenFallsSilent`.

**Cost.** None.

**What failed.** The test's first form gave the write 50 s, and passed without the fix. It now allows 750 ms.
