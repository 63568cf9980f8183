# wrong-850: an outage that the writer survived aged deletions

**Fixed.** **Found by** a model, by reading ([wrong-780](wrong-780.md)), and shown in the simulator.

**How it showed.** A document was deleted with an external version. For 70 s the backends were dead, or confirmed nothing, or every node was paused. An older version then brought the document back.

**Cause.** A shard's running time left out only leaps of the date, and the time before a takeover.

**Fix.** On each tick a writer lets a shard's clock run for 3 s more, less the time for which the shard has released nothing that waits, or the writer has heard no backend. `ShardClock` skips the rest.
A paused writer has no ticks. Batches already record what is skipped, so no format changes, and replays agree.

**Keys** were never forgotten early, since their 5 minutes are promised by the clock, outages included. They age by the same running time, so they now last longer too.

**Cost.** The first 3 s of an outage still count: until then it cannot be told from a slow write. Keys and producers keep their memory through an outage.
An idle shard could still age: [wrong-892](wrong-892.md).

**Tests.** `DeletionAgeTest.deadBackendsDoNotAgeIt`, `backendsThatAnswerButConfirmNothingDoNotAgeIt` and `aPauseOfEveryNodeDoesNotAgeIt` failed first. Each also requires that the deletion is forgotten afterwards.

**The outside judge** cannot see what was skipped. It now accepts a longer memory, by at most the stalls of over 3 s that the shard's clients saw during faults. It still refuses any shorter one.

**Not taken.** Counting only a waiting write as an outage: in an idle shard, the older version is itself the first write, and is stamped before it waits.
