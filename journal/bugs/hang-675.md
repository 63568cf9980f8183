# hang-675: a drain out of a nearly full bundled store never began

**Fixed** in 0.6.0. **Found by** a tester's reading, and reproduced in the simulator by a fixer (models).

**How it showed.** With less than an eighth of a bundled store free, a drain from objects to brokers moved nothing. That is when an operator wants one.

**Cause.** A drain's copy on brokers needs a spare copy in the bucket before it replaces the original. `SpareRoom` refused it like any other, although the original then leaves the same store.

**Fix.** While the bundled store is drained into a backend, spare copies of that backend's drained segments may use all the room that the log may.

**Not taken.** Adopting the copy without a spare would take history out of the bucket under `archive=on`. Going on in a store that is full for the log would take the room that cleanup needs. There, health names the ways out: more space, a shorter retention, or `archive=off`.

**Cost.** Until the originals are deleted, such a drain takes room that a fallback could have used. Only `archive=off` makes a drain free space in the store.

**Test.** `SparePacksTest.aDrainLeavesAStoreThatIsNearlyFull` fails without the fix.
