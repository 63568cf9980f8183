# wrong-30: health was yellow while every replica refused searches

**Fixed.** It came with the fixes of [wrong-5](wrong-5.md) and [wrong-27](wrong-27.md), and was in no release.

**Found by** a tester, a model: the only replica woke from a pause and could not read a stretch of the log. Searches got 503, and no shard was listed as unsearchable.

**Cause.** Those fixes made a replica refuse after a pause or a cut. The figure `serving`, which health goes by, still meant only that it had once caught up.

**Fix.** The figure and the refusal ask one method, `HostedPartition.answersSearches`. The choice among an indexer's own copies keeps the old meaning, since gets do not depend on the new one.

**Test.** `FreshnessTest.aReplicaThatRefusesEverySearchDoesNotReportThatItServes`.

**Cost.** None known.

**Left.** The figure is one for each indexer. If one of its partitions refuses, health counts none of them as answering there.
