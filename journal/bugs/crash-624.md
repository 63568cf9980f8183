# crash-624: writes by query side by side ran a node out of heap

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** Twelve `_update_by_query` requests at once stopped a writer of 256 MiB, and fourteen one of 1 GiB.

**Cause.** Each kept its page outside every budget while it wrote it.

**Fix.** A page gets room for the largest before it is read, and keeps what it needs until it is written (`WriteMemory.forPage`).

**Test.** `WritesByQueryTest.manyAtOnceTakeTurnsForTheMemoryOfTheirPages`.

**Cost.** A node reads at most two such pages at once. A request that gets no turn in 30 s gets 429.
