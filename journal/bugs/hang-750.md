# hang-750: one earlier hiccup kept the guard from rolling back

**Fixed.** **Found by** a tester, a model, on real processes. [hang-203](hang-203.md)'s fix caused it.

**How it showed.** A bucket took probes and held real writes. After a pause of 0.25 s before the order, shards went to and fro, and the switch never ended.

**Cause and fix.** Any hiccup of the last minute excused a verdict. Now only a late knock from about 2 s before it onwards does.

**Test.** `CrowdedSwitchTest.anEarlierHiccupExcusesNoStoreThatPassesOnlyProbes`.

**Left.** On nodes that stall every few seconds, such a bucket is still not blamed.
