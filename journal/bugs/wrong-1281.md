# wrong-1281: one wrong host dated a new cluster's writes ahead

**Found by** a tester, a model, by reading the change for [loss-1040](loss-1040.md), and shown on real processes. No release had it.

**How it showed.** Of three hosts, the one with the lone metadata member was an hour ahead, and started first. The other two had outvoted it before the writer started, and health named the right culprit.
Yet writes were dated 3,595 s ahead, in two runs of two, and would have been for two hours. With 0.6.0, or a right clock, they were not.

**Cause.** A new cluster knows only the hosts that have joined, so the first gave all five clocks. The cluster's time then stepped back, and the slow time kept the lead.

**Fix.** A source shows no lead until some shard has a segment. Before that no timestamp exists that later ones must follow.

**What is left.** A shard that opens while the wrong host still decides the cluster's time keeps that lead, and now all shards share it.
That was seen once, with only one node on each other host: the missing fifth source votes for the last median, so the wrong time held until the writer had joined. By reading, 0.6.0 dates those writes ahead too.

**Test.** `FirstStartTest`, which failed before the fix.
