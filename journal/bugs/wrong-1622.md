# wrong-1622: a step back of the date lowered the mirror's lag

**Fixed** from level 5. **Found by** the model that built [the mirror](../mirror.md), by reading.

**How it showed.** The last mark is 50 s old, and the cluster's date has stepped back by 30 s meanwhile. Health said 20 s, and so promised writes that the mirror lacked.

**Cause.** The lag was the age of a date. Only the service that had stored the mark also counted by its monotonic clock, and that count ended with it.

**Fix.** A mark also records [the time that orders writes](loss-1040.md), which no date moves and every node hears. The lag is the higher of the two ages.
After a full stop nobody has seen the downtime pass, so the lag is `null` until the next mark, and health gives the last mark's date.

| Not built | Why |
|---|---|
| Each gateway counts from when it saw the mark | One that starts after the step has no count |
| The coordinators' elapsed time | It is up to two minutes behind, and stands still while the metadata is down |
| After a full stop, trust a date that is later than the mark's | A step that is shorter than the downtime would pass |

**Tests.** `MirroredIndexesTest.aStepBackOfTheDateLowersNoLagWhileNoServiceCopies` and `afterAFullStopTheLagIsUnknownUntilTheNextMark`.
