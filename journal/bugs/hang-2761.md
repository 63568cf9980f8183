# hang-2761: a replaced disk still counts as a fault after the cluster is green

**Open. Found by** a tester (a model), on real processes.

**How it showed.** A member's disk was replaced, and `wait` said that the cluster was green. Another zone was then lost, with a writer and its object-log service.
That writer's shards waited for the zone and for the member "(emptied)", until the zone returned. Nothing was lost, and health named the nodes.

**Cause.** A new disk counts as emptied for at least 10 s (`NewDiskWatch`), and health does not say so. Once a shard waits, the disk cannot catch up, since that needs every shard open.

**Likely fix.** A node says in its condition that it has not caught up as a witness, so that health is yellow and `wait` waits. Until then, let 15 s pass after `wait`.

**Test.** `WitnessTest.aReplacedDiskHoldsNoShardOnceTheClusterIsGreen` is expected to fail.
