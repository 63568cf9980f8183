# hang-1615: a restarted writer gets its whole share while its code is cold

**Open. Found by** a model, in the second run at full size. Four seconds after its start a writer got six shards, at about 10,000 writes a second in all. It answered no probe for 400 ms and lost them, and a write waited 3 s. It kept them when they came again 7 s later.

**Cause.** The balancer gives a writer up to 32 shards at once, and [steps](hang-1610.md) begin only with a second fault. What stalled was not traced. Its process used about three cores meanwhile.

**Not built.** One shard first, and the rest once that has taken writes for a while. It would spare five of the six, but not the first. It prolongs each step of a rolling restart, and changes the start of every simulated cluster.

**Test.** `StarvedWritersTest.aRestartedWriterMeetsItsColdCodeWithOneShard` is expected to fail.
