# The peak at full size, before and after 0.8.0's work on speed

**Question.** [The last run](where-the-time-goes.md) was followed by a rule that moves shards off slow writers, and by many fixes whose cost was never timed. It also had a retention of a minute, which hid a fault.
What do the worst shard and the queries wait for now, as shipped, on at most 400 cores of indexers? One machine cannot hold a tenth of this load.

**Second question.** Does the same run, after the changes that the first one chooses, keep the worst shard within 500 ms and fail no query?
