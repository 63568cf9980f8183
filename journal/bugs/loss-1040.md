# loss-1040: after the cluster's date is set back, a later write can still choose a new field's type

**Open.** **Found by** a developer, a model, while fixing [loss-1001](loss-1001.md), and shown in simulation. A tester, a model, showed it on real processes, and without a takeover.

**How it shows.** Every clock is set back. Of two unapplied writes that give one new field different types, the later can win. The earlier is then rejected, on record.
After a step of 120 s, that was 7 of 100 pairs with no other fault, 12 of 40 with the indexers paused, and 17 of 40 after a takeover as well. Health was green before the takeover.

**Cause.** Writes are [ordered across shards](../field-order.md) by their timestamps, which never fall. While those are ahead of the date, each shard's advance at half speed from where they were when its owner saw the step or took it over, so shards disagree.
That lasts for twice the step. By reading, writers can also disagree for about a second when the median itself steps, and on two hosts whose clocks are over a second apart.

**What was tried.** The order holds only if all shards slow down together (`alsoAfterEveryClockHasBeenSetBack`), which real writers do not: each reads the time once a second. No fix was built.
Logging the cluster's time beside the timestamp would shorten it to the moment of the step, and changes the format of a batch. Only a writer that knows each write's fields needs no clock at all, and it would have to parse every document.

**Tests.** `FieldOrderTest.alsoAfterATakeoverWhileTheTimestampsAreAheadOfTheDate` and `alsoWhenOneWriterLearnsLaterThatTheClocksWereSetBack`.
