# loss-1040: after the cluster's date is set back, a later write can still choose a new field's type

**Narrowed, and still open.** **Found by** a developer, a model, while fixing [loss-1001](loss-1001.md), and shown in simulation. A tester, a model, showed it on real processes, and without a takeover.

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
| The metadata keeps a ceiling for the time | Would cover what is left, but needs a commit now and then for ever, and writes would have to stop at the ceiling while the metadata is down |
| Writers know each write's fields | Needs no clock, but they would parse every document |

**What is left.** All nodes stop, and start with a date that is behind the logs. Until some writer has read shard A, nothing that runs knows how late A's last write was, so a write to B can be placed before it.
Only that ceiling, or having B wait for A, could tell. It matters if A's write is unapplied and the two disagree on a new field. By reading, a writer that misses the news of a jump is also behind for up to 2 s.

**Tests.** In `FieldOrderTest`, `alsoBeforeTheWritersHaveHeardFromEachOtherOfTheStep` and `alsoAfterAllNodesHaveRestartedWhileTheTimestampsAreAheadOfTheDate` failed before this fix.
`alsoBeforeAnyWriterHasReadTheEarlierWritesShardSinceSuchAStart` shows what is left. On real processes a tester, a model, stepped every clock back and forward amid 420 such pairs, with a paused indexer, a takeover and a full restart. None was rejected. What is left was not tried.

**On real processes,** a tester (a model) found that with the slow time one wrong host could leave a mark on a new cluster: [wrong-1281](wrong-1281.md). With that fix, a wrong host that started first left none, also with three members or after a full stop. A clock that goes wrong in a running cluster was only read.
