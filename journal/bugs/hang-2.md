# hang-2: a takeover that is stuck on one link stays with its writer

**Open. No fix was tried.** Found by the log and records testers (models), on real processes.

**How it shows.** After a restart of all nodes, a takeover needs all three brokers. A writer that misses one of them keeps its shards closed, though another writer reaches all three.
The balancer closes healthy shards in the same way, by giving them to a writer that misses two of their brokers. A writer that only the metadata leader reaches keeps its shards too.

**Cause, by reading.** `Contacts` counts a backend as reached if any two of its brokers answer. `Progress` does not count a shard in takeover as unwritable, so `Handover` has no ground to move it. `Handover` also goes by the leader's own calls.

**Test.** `AvailabilityTest.aTakeoverThatIsStuckOnOneLinkMovesToAnotherWriter` is expected to fail. It passes without the cut link.

**A starting point.** Have writers report the servers that they miss, and move a shard in takeover to one that misses fewer of its holders.
