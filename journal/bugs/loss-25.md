# loss-25: two old metadata disks were taken for the present

**Open in part:** see "Left". **Found by** reading (a model), as a suspicion. It was reproduced in the simulator, and not on real processes.

**How it showed.** One of three members had been down. After a power loss the other two came back with old disks, before any other node, and the store went on without its latest commands.

**Cause.** Three or five members heeded a [witness](loss-6.md) that happened to speak in time, but waited for none.

**Fix.** Members that pass their gates without a leader first hear one node. A store is of no use until some node runs, so that wait costs nothing.
A node with an old or empty disk could still outrun the others by a heartbeat, so all that were up now get 1 s to speak.

**Not taken.** Half of the nodes, as for a lone member, would keep a cluster down that could take writes. Stopping at a late witness comes after an election on the old log, which then outranks the right disk.

**Test.** `OldMetadataTest.twoOldDisksAndALaggardWaitForAWitness` and `aWitnessThatKnowsNothingDoesNotOutrunThoseThatRun`. `OldLogTest` starts members with no nodes, and now has a stand-in testify.

**Cost.** Up to one more poll when no member leads at a restart, or 1 s if a node has died with them; not measured.

**Left.** If the first nodes to start have old or empty disks too, or were down as long, nothing objects in time. That is beyond the one bad disk that is promised.
The members then see exactly what they see after a power loss from which the other nodes do not return, and there they must go on. `twoOldDisksWaitAlthoughTheFirstNodeToStartKnowsNothing` is expected to fail.
