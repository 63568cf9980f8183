# loss-1040: after the cluster's date is set back, a later write can still choose a new field's type

**Narrowed, and still open.** **Found by** a developer, a model, while fixing [loss-1001](loss-1001.md), and shown in simulation. A tester, a model, showed it on real processes, and without a takeover.

**How it showed.** Every clock is set back. Of two unapplied writes that give one new field different types, the later can win. The earlier is then rejected, on record.
After a step of 120 s, that was 7 of 100 pairs with no other fault, 12 of 40 with the indexers paused, and 17 of 40 after a takeover as well. Health was green before the takeover.

**Cause.** Writes are [ordered across shards](../field-order.md) by their timestamps, which never fall. While those were ahead of the date, each shard's advanced at half speed from where they were when its owner saw the step or took it over.
So shards disagreed for twice the step.

**The partial fix.** Each node keeps a `SlowTime`, which goes on at half speed from the cluster's time before the step. While it is over a second ahead, it travels with the clock readings in both directions, and each node keeps the latest.
No shard dates a write before it. There is no new message or stored format, and a reading of a shard's clock costs one more reading of the monotonic clock.

**Its price.** A lead now belongs to the cluster, so a takeover or a rolling restart no longer ends it for an idle shard. By reading, a node whose *monotonic* clock jumps forward would put all shards ahead, and not only its own. The jump is skipped time, so it ages nothing.

**What is left.**

- The few seconds after a step, until each writer has seen it and heard of the others' slow time. By reading, also when a node that missed the step returns with a later one.
- A lead that only a shard's log knows, as after all nodes have restarted. That still lasts for twice the step.
- By reading, two hosts whose clocks are over a second apart.

**Other options,** none of them built.

| Option | Verdict |
|---|---|
| Each shard rounds its lead up to a shared grid | Two shards can lie on either side of a line, and an idle shard that is taken over knows of no lead |
| Pass on the date at which the lead ends | A node that has not yet seen the step would jump forward by half of it |
| Raise the slow time from a shard's last timestamp as well | Would cover a full restart, but one shard that an earlier release dated a year ahead would take all others with it |
| Log the cluster's time beside the timestamp | Leaves only the moment of the step, and changes the format of a batch |
| Writers know each write's fields | The only one that needs no clock, but they would parse every document |

**Tests.** In `FieldOrderTest`, `alsoAfterATakeoverWhileTheTimestampsAreAheadOfTheDate` and `alsoWhenOneWriterLearnsLaterThatTheClocksWereSetBack` failed before the change.
`alsoBeforeTheWritersHaveHeardFromEachOtherOfTheStep` and `alsoAfterAllNodesHaveRestartedWhileTheTimestampsAreAheadOfTheDate` show what is left.
