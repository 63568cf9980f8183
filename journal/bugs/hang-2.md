# hang-2: a takeover that was stuck on one link stayed with its writer

**Found by** the log and records testers (models), on real processes.

**How it showed.** After a restart of all nodes, a takeover needs all three brokers. A writer that missed one of them kept its shards closed, though another writer reached all three.
The balancer closed healthy shards in the same way, by giving them to a writer that missed two of their brokers. A writer that only the metadata leader could call kept its shards.

**Cause.** `Contacts` counted a backend as reached if any two of its brokers answered, so `Handover` and the balancer knew nothing of single links.

**Fix.** Writers knock at every server in turn, and report those that they miss. A takeover that has lasted 2.5 s moves to a writer that misses fewer of the shard's holders. The balancer asks `TakeoverOutlook` before each move.
A writer that knocks at another for a client goes on until it has an answer, and reports that too. One that two others miss for 2.5 s loses its shards.

**The first fix caused a new bug,** which a new tester found. One writer's bad links made it accuse the sound one, take all its shards, and close those whose brokers it missed too.
A writer that misses servers is now no witness, a shard moves on that ground only with a good outlook, and the accused stays an heir for other moves (`aWriterWhoseOwnLinksAreBadTakesNoShardThatItCouldNotOpen`).

**Rejected.** Counting every long takeover as unwritable would pass a shard round for ever when it waits for a broker that nobody reaches.

**Tests.** `AvailabilityTest.aTakeoverThatIsStuckOnOneLinkMovesToAnotherWriter`, `theBalancerGivesNoShardToAWriterThatMissesTwoOfItsBrokers` and `aWriterThatOnlyTheMetadataCanCallLosesItsShards`. Each failed before.

**Cost.** One more knock for each backend and writer, ten times a second, where a backend has more servers than were knocked at before.

**Left.** A stuck takeover moves after about 3 s, not one. See [hang-13](hang-13.md) for the writer that others cannot call. Of two writers, one that alone cannot call the other gets all the shards that it can open, and health names the other. A shard does not move between writers that each miss one of its holders, nor between two sole writers that miss each other.
