# loss-101: a reindex leaves the old index's other aliases behind

**Fixed** in 0.5.0, before `reindex` was released. **Found by** an independent tester (a model), by reading, and shown in the simulator with no fault.

**How it showed.** A feed writes through one alias, and the shop searches through another. After `reindex` of the shop's, it never saw another write, and the job said `done`.

**Cause.** The swap moved only the alias that the order named.

**Fix.** The one commit moves every alias of the old index, with its `is_write_index`, and holds all that take writes. An alias of several indexes keeps the others.
A write by query gets [its 409](loss-71.md) whichever of them it named. A second reindex of the same index is refused while the first runs.

**Not taken.** Refusing an index with several aliases: one for reading and one for writing is a common layout.

**Test.** `ReindexSwapTest.everyAliasOfTheOldIndexMoves` finds old stock without the fix.
