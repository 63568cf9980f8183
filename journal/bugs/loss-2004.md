# loss-2004: the old cluster acknowledged writes after `promote`

**Fixed** in 0.8.0. **Found by** a model as tester, on real processes.

**How it showed.** The old cluster ran on, or came back, saw the fence, and went on acknowledging writes that the promoted one lacked.

**Cause.** The fence did not say whether it was a drill's, so it could not stop anything.

**Fix.** A failover also stores `mirror/replaced`. A service that finds it records that in the metadata, and no write is taken from then on, until an operator orders the mirror anew or off. `promote` with neither `--drill` nor `--stop-old` first [asks for a sign of life](../checking-a-second-bucket.md#telling-a-drill-from-a-failover), and is refused if it gets one. The fence alone stops nothing, so neither does a `promote` of 0.7.0.

**Cost.** A failover takes 15 s longer without `--stop-old`. Up to four services each make two gets in 2 s. The stop needs format 6. A cluster acknowledges until it has reached the mirror's bucket, since no write may wait for the mirror. For the same reason a drill without `--drill` passes for a failover while no service reaches that bucket.

**Tests.** `ReplacedClusterTest`.
