# wrong-28: during a swap, a later write went to the old index after an earlier one had reached the new

**Found by** a tester, a model, as a lead. One node was paused for 0.3 s. A `PUT` through the alias got 200 from the new index, and the next one of that document got 200 from the old, which the swap then deleted. X4, A1.

A later tester, a model too, showed that a writer's pause of 0.2 s was enough for a swap that keeps the old index. The later of two writes went to the old index in 5 and 10 swaps of 10.

**Cause.** A swap was stored first, and fenced afterwards. A sender wrote to the new index as soon as it heard of the swap, while a writer that had not could still take writes to the old one.

**A first fix fell short.** Each gateway fenced every change of aliases itself before it relied on it. That left out Java producers, and gateways that started in the middle of a swap.
Holding the writes first was weighed then, and turned down because it refuses a swap that the manual said is stored. That put a sentence of the manual above the order of writes.

**Fix.** Every writer holds the alias and its old index before the swap is stored: see [Changing names](../changing-names.md). A swap that cannot reach a writer is refused.

**Tests.** `SwapOrderTest`, and `AliasesTest.aSwapIsRefusedAndNotStoredWhileAWriterIsSilent`.
