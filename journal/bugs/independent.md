# Bugs found by the independent check

| What it was | What found it | Test |
|---|---|---|
| **Resends over HTTP were logged twice on any machine that had been up for an hour.** The lane made for a numbered request had never been used, so it looked idle since the monotonic clock's origin, and took a new producer id. Simulated clocks began at zero, and every earlier real run was on a machine up for less than an hour | The recorder's first run, within seconds and before any fault | `DuplicateTrapsTest.aNumberedResendKeepsItsProducerOnAMachineThatHasBeenUpForDays`. Each simulated node's clock now has a random origin, so `SimulationTest` catches it too |
| The bundled store acknowledged and dropped a PUT whose size and CRC32C equalled those of the key's present object. All files that end in their own CRC collide like that. The log never gives a key new contents, so only other S3 clients could meet it | Review | `ReplicationTest.otherContentsWithTheSameSizeAndChecksumAreStillWritten` |
| The manual said that an empty page means that the tail is reached. A writer that wakes from a pause answers so until it hears that it was replaced. The manual was mended: confirming each empty page would stop reads at the tail whenever the metadata store is down | The judge, on a paused writer | None, since the product is unchanged |
| The test for two sealers dropped the write before any broker had it, so both found the same tail | Review | `RivalOwnersTest` asserts that the tails differ, in each direction |
| On a machine with more than four cores, `up` failed if `SHARDLOG_NODE_OPTS` gave a smaller heap than the indexers' usual one, because the collector's sizes were still worked out for the usual heap | The recorder's first `up` | `JvmOptionsTest` starts a JVM with the options |
| Adding drains had loosened three checks. The simulator's `History` no longer compared a position's backend, `ChainWatch` let any segment change backend by naming a copy, and the metadata's fixture test no longer compared the version, settings, order id or list of members | Review | They do again, and a copy must stand for one ended segment |
| **A search or a get through an alias could answer with nothing, or part of an index, and status 200.** It had resolved the alias just before a swap, and reached the replicas after the old index was dropped | Review, after listing the promise that a swap takes one moment | `DeletingTest.aSearchThatASwapOvertook…` and `aGetThatASwapOvertook…` |
| A resend with an idempotency key got 404 in place of its 201, if the index had been deleted and the replica had replayed the write since. The deleted index's mapping, which decides a write's outcome, was removed at once | Review | `OutcomesTest.aKeyedOutcomeIsTheSameOnReplicasThatReplayItAfterItsIndexWasDeleted` |
| Two coordinators went on cancelling each other's copies for the rest of a drain, once the second had stood in for a moment. Each finished copy started the next without asking whose turn it was. 5 MB took over 90 s | The judge, after a coordinator was paused for 1.3 s | `ChangesTest.aCoordinatorThatStoodInForADrainStopsWhenTheFirstIsBack` |
| A message's large arrays were found by their order. During an upgrade, an older node that skipped a new array would have taken its bytes for the next one | Review | `AttachedArraysTest` |
| A broker that was being removed was given up for good as soon as it paused or restarted, without waiting for its peers to be whole. With one lost disk besides, that could lose acknowledged writes | Review | `ChangesTest.aBrokerThatIsBeingRemovedIsNotGivenUpForPausingWhileItsPeersNeedIt` |
| A broker that had been declared lost, and not removed, held up the removal of any other broker for ever | Review | `ChangesTest.aPeerThatWasDeclaredLostHoldsUpNoRemoval` |
| **Partly mended:** an append can be answered after more than 2 s. A gateway counted its 1.8 s from when it read the request, and five took 2.21 to 2.62 s, on writers that had just started on busy cores, or just woken to a queue. It now counts its recent stalls, the encoding and the wait for its loop too. At 62f7fe2, 11 of 117,255 still took over 2.2 s, and up to 3.19 s, on indexers that had just started with 30 other nodes on 8 cores | The judge, in [3 of 21 runs](../independent-check.md#the-check-at-da75f67), then in [1 of 13](../independent-check.md#the-2-s), and then in [2 of 11](../independent-check.md#the-check-at-62f7fe2) | `AppendDeadlineTest` and `DuplicateTrapsTest.aNumberedRequestsPatienceIncludesItsWaitForTheLoop`. None for what remains |
| An `_mget` through an alias that overlapped a swap could hold documents of both indexes, because each id resolves the alias for itself. A mixed answer is now gathered again, and [nine runs](../independent-check.md#the-check-at-62f7fe2) saw none | The judge, in [5 of 6 runs](../independent-check.md#an-_mget-during-a-swap) | `MultiGetTest` |
| Where a machine's ephemeral ports overlapped a cluster's, `bench` could connect to itself on a dead node's port and keep the connection, so that the node could not start again. The binary protocol now drops such a connection. The JDK's HTTP client does not, so `bench` takes its ports from 11000, below that range. The independent check did not exercise this fix | [A soak](../independent-check.md#the-soak) | `SelfConnectionGuardTest`, for the guard alone |
