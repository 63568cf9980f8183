# loss-511: in an outage of the metadata, only nodes without lasting disks were witnesses

**Found by** the tester of loss-20's fix, who was a model.

**How it showed.** With the members dead, 21 writes were noted only by their writer and two coordinators. After a power loss, one broker had an old disk and one an empty one,
and writers and coordinators started empty, as the chart's pods do. The cluster was green without the writes, and gave their positions again.

**Cause.** `WitnessRounds` recruited in the order of the roles, took any two nodes, and kept them for the outage.

**Fix.** Members, stores and indexers are recruited first, and a round waits for two of them while a further store or indexer answers. Once those are silent, any two nodes do, so writes go on.
The order alone would not do: coordinators that had stood in for silent indexers would have stayed after these came back. One lasting disk, as the tester proposed, could be the one that is lost.

**Test.** `StandInsTest`, of whose 6 cases 5 fail without the fix. The sixth shows that writes go on with no member or indexer.

**Cost,** not measured. While the usual witnesses are late, writes wait for the busier disks of stores and indexers, and for 200 ms or more when those fall silent.

**What is left.** A write that is acknowledged while no member, store or indexer answers has only witnesses that may start empty.
With two bad disks of brokers besides, that is [loss-20](loss-20.md).
