# loss-893: a new index took the cluster's last fields from an acknowledged write

**Fixed.** **Found by** the tester of [loss-800](loss-800.md)'s fix, a model, on real processes.

**How it showed.** The cluster had nearly 400,000 fields, and its indexer was paused. A write with a new field was acknowledged, new indexes took the rest, and the write was rejected.

**Cause.** A declaration waited only for its own index's writes.

**Fix.** Once half of the fields are taken, which is when indexes begin to grow in turn, it waits for all earlier writes. Below that, only a backlog that itself brings about 200,000 fields could meet the limit.

**Test.** `CapacityTest.aDeclarationLeavesTheLastFieldToAnAcknowledgedWrite` fails without the fix. A first form made all the fields in the simulator. It failed too, but took three minutes.

**Cost.** Such a cluster creates and changes no index while a shard has no writer or no replica.
