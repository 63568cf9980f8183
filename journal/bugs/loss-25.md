# loss-25: two old metadata disks were taken for the present

**Open in part:** see "Left". **Found by** reading (a model), as a suspicion. It was reproduced in the simulator. A tester (a model) later showed a wider form on real processes.

**How it showed.** One of three members had been down. After a power loss the other two came back with old disks, before any other node, and the store went on without its latest commands.

**Cause.** Three or five members heeded a [witness](loss-6.md) that happened to speak in time, but waited for none.

**Fix.** Members that pass their gates without a leader first hear one node. A store is of no use until some node runs, so that wait costs nothing.
A node with an old or empty disk could still outrun the others by a heartbeat, so all that were up now get 1 s to speak.

**Not taken.** Half of the nodes, as for a lone member, would keep a cluster down that could take writes. Stopping at a late witness comes after an election on the old log, which then outranks the right disk.

**Test.** `OldMetadataTest.twoOldDisksAndALaggardWaitForAWitness` and `aWitnessThatKnowsNothingDoesNotOutrunThoseThatRun`. `OldLogTest` starts members with no nodes, and now has a stand-in testify.

**Cost.** Up to one more poll when no member leads at a restart, or 1 s if a node has died with them; not measured.

## Wider than we had said

**How it showed.** The old members and an old coordinator started first. The brokers came 15 s later with sound disks, and were ignored: 100 writes were gone, and 93 positions were given again.

**Cause.** Only a lone member heeded a late witness, and a node that knew better worked under the old state all the same.

**Fix.** [Eras](../eras.md). A node takes no state that lacks what it has seen, and the leader then commits a dispute, which stops the cluster. A disputed disk counts as empty, which answers the objection under "Not taken".

**Tests.** `LaterHistoryTest` and `OtherHistoryTest`. The tester's case is `aNodeThatStartsLateStopsOldMembersHoweverFarTheyHaveGone`.

## Left

If every node that runs is as old as the members, enough brokers and a writer among them, nothing objects. That is beyond the one bad disk that is promised.
They see exactly what they see after a power loss from which the other nodes do not return, and there they must go on. The first node that knows better stops them, but cannot take back their answers.
`LaterHistoryTest.noShardOpensWhenEveryRunningNodeIsAsOldAsTheMetadata` is expected to fail.
