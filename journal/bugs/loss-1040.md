# loss-1040: after the cluster's date is set back, a later write can still choose a new field's type

**Open.** **Found by** a developer, a model, while fixing [loss-1001](loss-1001.md), and shown in simulation.

**How it shows.** Every clock is set back by an hour, and a writer is then restarted. Of two unapplied writes that give one new field different types, the later can win. The earlier is then rejected, on record.

**Cause.** Writes are [ordered across shards](../field-order.md) by their timestamps, which never fall. While those are ahead of the date, each shard's advance at half speed from where its owner found them, so shards disagree.
That lasts for twice the step. By reading, writers can also disagree for about a second when the median itself steps, and on two hosts whose clocks are over a second apart.

**What was tried.** With the step alone the order held, since all shards slowed down together (`alsoAfterEveryClockHasBeenSetBack`). No fix was built.
Logging the cluster's time beside the timestamp would shorten it to the moment of the step, and changes the format of a batch. Only a writer that knows each write's fields needs no clock at all, and it would have to parse every document.

**Test.** `FieldOrderTest.alsoAfterATakeoverWhileTheTimestampsAreAheadOfTheDate`.
