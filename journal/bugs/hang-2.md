# hang-2: a takeover that was stuck on one link stayed with its writer

**Fixed in part; the rest is open.** Found by the log and records testers (models), on real processes.

**How it showed.** After a restart of all nodes, a takeover needs all three brokers. A writer that missed one of them kept its shards closed, though another writer reached all three.
The balancer closed healthy shards in the same way, by giving them to a writer that missed two of their brokers.

**Cause.** `Contacts` counted a backend as reached if any two of its brokers answered, so `Handover` and the balancer knew nothing of single links.

**Fix.** Writers knock at every server in turn, and report those that they miss. A takeover that has lasted 2.5 s moves to a writer that misses fewer of the shard's holders. The balancer asks `TakeoverOutlook` before each move.

**Rejected.** Counting every long takeover as unwritable would pass a shard round for ever when it waits for a broker that nobody reaches.

**Tests.** `AvailabilityTest.aTakeoverThatIsStuckOnOneLinkMovesToAnotherWriter` and `theBalancerGivesNoShardToAWriterThatMissesTwoOfItsBrokers`.

**Cost.** One more knock for each backend and writer, ten times a second, where a backend has more servers than were knocked at before.

**Open, and not tried.** A writer that the metadata leader can call, and that clients and other writers cannot, keeps its shards: `Handover` goes by the leader's own calls.
`AvailabilityTest.aWriterThatOnlyTheMetadataCanCallLosesItsShards` is expected to fail. Writers would have to knock at each other, and report that too. Nor does a shard move between writers that each miss one holder.
