# hang-2350: an outage of the metadata stopped named tokens if other nodes were dead

**Fixed. Found by** a tester, a model, in the fix of [security-2006](security-2006.md), before its release.

**How it showed.** A cluster wrote to objects while its brokers were dead. Thirty seconds after the metadata died too, every named token got 503, while `cluster` wrote on. In the simulator, dead indexers did the same. So did one paused indexer, at a writer that was cut off from the metadata alone.

**Cause.** `TokenLease` counted every dead node against its majority, however long it had been dead. And it took a peer's state only in a round that had passed, so it never learned that the silent indexer had been judged down.

**Fix.** It catches up first. A node is left out of the count if it was listed as down and refuses connections. While all writers and indexers answer, either sign is enough.

**Cost.** Up to three knocks a round for each node that does not answer. A revocation is missed in one more way: all writers and indexers are cut off and replaced while they run, and the brokers were listed as down or look closed to them.

**What is left.** Most members and a writer or an indexer that fall silent together still stop named tokens. So do half of the writers, indexers and brokers, if a writer or an indexer is among them, and they are silent or died with the metadata. Both look like a split.

**Tests.** `CutOffTokensTest`: `writesToObjectsGoOnWithoutTheBrokersAndTheMetadata`, `othersCountAgainstTheRestUnlessTheyWereDownAndRefuseConnections` and `aWriterThatIsCutOffFromTheMetadataLearnsWhomNotToWaitFor`.
