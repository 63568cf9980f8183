# loss-1040: after the cluster's date is set back, a later write can still choose a new field's type

**Fixed** from level 5, and [its rest](loss-1620.md) from level 6. **Found by** a developer, a model, while fixing [loss-1001](loss-1001.md), and shown in simulation. A tester, a model, showed it on real processes, and without a takeover.

**How it showed.** Every clock is set back. Of two unapplied writes that give one new field different types, the later can win. The earlier is then rejected, on record.
After a step of 120 s, that was 7 of 100 pairs with no other fault, 12 of 40 with the indexers paused, and 17 of 40 after a takeover as well. Health was green before the takeover.

**Cause.** Writes were [ordered across shards](../field-order.md) by their timestamps, which never fall. While those are ahead of the date, each shard's advance at half speed from where they were when its owner saw the step or took it over, so shards disagree.
That lasts for twice the step. By reading, writers can also disagree for about a second when the median itself steps, and on two hosts whose clocks are over a second apart.

**What was tried.** The order holds only if all shards slow down together (`alsoAfterEveryClockHasBeenSetBack`), which real writers do not: each reads the time once a second.
Logging the cluster's time beside the timestamp would shorten it to the moment of the step, and changes the format of a batch. Only a writer that knows each write's fields needs no clock at all, and it would have to parse every document.

**Built in 4f2b5a8d, and taken out in the next commit.** Each node kept a slow time, which goes on at half speed from the cluster's time before the step, and passed it on with its clock readings. No shard dated a write before it.
Both tests below passed, as did those of wrong clocks and the 300 fixed seeds. It left the seconds after the step, and a restart of all nodes meanwhile.
But every node kept the latest that it had heard, so by reading one node's jump forward would put every shard ahead, and no takeover would end that. One wrong clock must leave no lasting mark.

**A partial fix,** in cc10d5bd. A node's `SlowTime` was the median of what the clock's sources would give a write, carried on at half speed. It replaces the node's own at every reading, so one wrong node is outvoted within a second.
No shard dates a write before it. A shard that is ahead even of that runs at a quarter of the speed until they meet; at half speed they would stay apart, which the maximum had hidden.
It needs no new message or stored format.

Not taken: each source slows down its own wall clock. Three sources that were each wrong once, at different times, would then outvote the rest.

**Its price.** A lead now belongs to the cluster, so a takeover or a rolling restart no longer ends it for an idle shard. That includes a single host whose date was once far ahead.

It left the seconds after a step, and a lead that only a shard's log knew after all nodes had restarted.

**The fix that replaced it** logs a second time in each batch, which only orders writes (`OrderClock`, 8 bytes). `SlowTime` is deleted, and its price with it.

- It reads no wall clock while any node remembers it, so a step of the date, in either direction, has no moment at which writers disagree.
- Each node keeps the latest that it has heard, as in the first attempt. That was wrong for a date, and is harmless here, since nothing ages or is shown by it.
- A takeover raises it to the shard's last, and tells the other writers at once. So it never falls within a shard, and a full restart is covered.
- After a full stop it starts from the date. At half speed it is then behind that by half of the time since the last such start, so a smaller step back is not noticed at all.

| Not built | Why |
|---|---|
| Log the cluster's time, which was the plan | It falls within a shard at the step. Writes on either side would be in the wrong order, and two could wait for each other |
| Each shard rounds its lead up to a shared grid | Two shards can lie on either side of a line, and an idle shard that is taken over knows of no lead |
| Writers know each write's fields | Needs no clock, but they would parse every document |

**That left** a full stop, and a start with a date that is behind the logs. Until some writer had read shard A, nothing that ran knew how late A's last write was, so a write to B could be placed before it.

**The ceiling** ends that (`OrderCeiling`, `OrderKeeper`). We had rejected one, since writes would stop at it while the metadata is down. That assumed a near ceiling, as a date needs. But this time is shown nowhere, so its ceiling can be 60 days ahead.
A writer that hears the time from no node commits a new ceiling, starts from the old one, and tells the other writers before it opens a shard. Any writer renews it halfway. No write ever waits for it.

| Not built | Why |
|---|---|
| Wait for all shards, if a start finds the date behind something durable | Nothing durable but the logs has the last write's time, so a small step would pass. One broken shard would stop all |
| Derive the start from the writers' joins | Each restart of one writer would be a jump, which a cut-off writer misses |
| A ceiling that is years ahead | A lone node that restarts in a loop would use up 63 bits in weeks |

**Its cost.** After a full stop, the first takeovers wait for one commit and two rounds of questions, each up to 0.25 s if a node is silent. Then there is one commit a month.
The ceiling is passed only if writes go on through an outage of the metadata of 30 days. After that, or if recovered metadata lacks the last start, the date decides as before.

**Tests.** In `FieldOrderTest`, `alsoBeforeTheWritersHaveHeardFromEachOtherOfTheStep` and `alsoAfterAllNodesHaveRestartedWhileTheTimestampsAreAheadOfTheDate` failed before the second time, and
`alsoBeforeAnyWriterHasReadTheEarlierWritesShardSinceSuchAStart` before the ceiling. On real processes, before the ceiling, a tester (a model) stepped every clock back and forward amid 420 such pairs, with a paused indexer, a takeover and a full restart. None was rejected.

**On real processes,** a tester (a model) found that with the slow time one wrong host could leave a mark on a new cluster: [wrong-1281](wrong-1281.md). With that fix, a wrong host that started first left none, also with three members or after a full stop. A clock that goes wrong in a running cluster was only read.
