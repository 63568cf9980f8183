# wrong-1281: one wrong host dated a new cluster's writes ahead

**Found by** a tester, a model, by reading the change for [loss-1040](loss-1040.md), and shown on real processes. No release had it.

**How it showed.** Of three hosts, the one with the lone metadata member was an hour ahead, and started first. The other two had outvoted it before the writer started, and health named the right culprit.
Yet writes were dated 3,595 s ahead, in two runs of two, and would have been for two hours. With 0.6.0, or a right clock, they were not.

**Cause.** A new cluster knows only the hosts that have joined, so the first gave all five clocks. The cluster's time then stepped back, and the slow time kept the lead.

**Fix.** At first a source showed no lead until some shard had a segment. The slow time has since been [deleted](loss-1040.md), so no shard passes a lead to another.

**The missing fifth source.** With only one node on each other host there are four sources. The fifth voted for the last median, so the wrong host's two clocks and its own past outvoted two right hosts until another node joined.
Now, once every one of three or more hosts has answered, a missing source votes for the median of the hosts. A silent one still votes for the last median.

**A shard that opened before a third host had joined** could still be dated by the wrong one. We had argued that this cannot be fixed, since its nodes see just what those of a sound cluster of one or two hosts see.
But `init` knows better. From level 5 it records the number of hosts (`PlannedHosts`), and those that have yet to join count like those that are down. So a new cluster of three or more hosts needs two that agree, as it does after a full stop.

**Its cost.** Such a cluster takes no write while only its first host has ever run. With two hosts, or two wrong ones that agree, no clock can show which date is right.

**Tests.** `FirstStartTest`, and in `ClusterClockTest`, `twoHostsThatJoinOutvoteAWrongFirstOne` and `theFirstOfThreePlannedHostsDoesNotSetTheTimeAlone`.
