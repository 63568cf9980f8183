# loss-1001: a later write's new field overtook an acknowledged one in another shard

**Fixed,** but for [loss-1040](loss-1040.md). **Found by** a tester, a model, on real processes.

**How it showed.** With no fault, `{"size": "XL"}` was acknowledged, and then `{"size": 42}` was sent for another document. In 13 of 200 such pairs the field became a number, and the first write was rejected.
A later write could take an index's last field in the same way.

**Cause.** A replica proposed the fields of whichever shard it came to first, and partitions raced.

**Fix.** Before it proposes a field, a replica reads the unapplied writes of all shards, and yields to an earlier one that disagrees. [The design](../field-order.md) has the options, the costs and a wrong guess.

**Test.** Six cases of `FieldOrderTest` fail without the fix. The one with a wrong clock also fails with only the change to `ClusterClock` left out.

**Checked by** a tester, a model, on real processes with two writers and two indexers. The earlier write won for objects against values, through aliases and templates, against `_doc` and `_bulk`, and across a split, a switch, a takeover,
a metadata outage and one writer's clock 0.6 s ahead. With a writer paused, new fields waited 1.4 s, as long as that writer's own shards. It did not hold [after all clocks were set back](loss-1040.md).
