# loss-1001: a later write's new field overtook an acknowledged one in another shard

**Fixed,** but for [loss-1040](loss-1040.md). **Found by** a tester, a model, on real processes.

**How it showed.** With no fault, `{"size": "XL"}` was acknowledged, and then `{"size": 42}` was sent for another document. In 13 of 200 such pairs the field became a number, and the first write was rejected.
A later write could take an index's last field in the same way.

**Cause.** A replica proposed the fields of whichever shard it came to first, and partitions raced.

**Fix.** Before it proposes a field, a replica reads the unapplied writes of all shards, and yields to an earlier one that disagrees. [The design](../field-order.md) has the options, the costs and a wrong guess.

**Test.** Six cases of `FieldOrderTest` fail without the fix. The one with a wrong clock also fails with only the change to `ClusterClock` left out.
