# loss-53: a recovery did not ask brokers that the archive lacked

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it showed.** While the archive stalled, three brokers were added as a new backend, and acknowledged position 1. They were turned off, and the metadata was lost. `recover` left no gap, even with `--accept-loss`, and the shard opened at position 1.
The same held for new members of a known backend, and for a cluster's first brokers if their joins were not archived and they started late after `recover`.

**Cause.** A broker's join neither waited for the archive nor left a debt. A rebuild asked only the brokers that had joined the recovered metadata.

**Fix.** An added broker gets no log until its join is archived, or two archived brokers have synced a debt for it (`AddedBrokers`). `recover` then finds the debt or misses two disks, and demands `--accept-loss`.
A rebuild waits for every expected broker to join, which covers the first ones at no cost to a new cluster's start.

| Option, weighed by reading | Why not |
|---|---|
| Only wait for the archive | Brokers free nothing while the bucket is out, and could not be added just when they fill up |
| Only commit a debt | Nodes note it up to a second later, and nothing says that a node which `recover` reads has heard of it |
| Allow one unarchived broker in a placement | A write on it and one other is lost with that other disk, which is a fault that is survived |

The price: while the bucket is out and fewer than two older brokers run, added brokers take no writes.

**Tests.** `ClusterRecoveryTest.writesOnBrokersThatTheArchiveNeverHeardOfLeaveAGap`, and `AddedBrokersTest`.
