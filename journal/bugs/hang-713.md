# hang-713: a loop counted as caught up in the middle of its backlog

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** [hang-208](hang-208.md)'s own steps still took 2.5 to 3.3 s, in 6 of 7 tries.

**Cause.** Any turn that accepted no connection counted as proof of an empty queue. A trace showed one with no events at all, 20 ms into a backlog of 230 ms.

**Fix.** Such turns count only after eight in a row.

**Test.** `EventLoopTest.aTurnThatSkipsItsSocketsDoesNotCountAsCatchingUp` steps the loop through turns that accept and turns that find nothing, and fails if one empty turn counts. For that, the loop takes its IO handler as an argument. In seven runs of its script on two busy cores, the 503 came 0.3 s after the read: within 1.5 s in six, and 2.06 s in one.
