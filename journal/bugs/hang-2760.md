# hang-2760: every writer and indexer took a minute longer to start

**Fixed before a release. Found by** a tester (a model), at the first run of the [witnesses' quorums](../witnesses.md#quorums) on real processes.

**How it showed.** A writer listened 60 s after its start, and logged that its warm-up had ended early. So did each `up`, and each step of a roll.

**Cause.** The warm-up has a real writer in a private cluster, whose other nodes served no notes. Writes used to go on when all other witnesses were silent, and now wait for a quorum.
The simulator runs no warm-up, and the tests that do had not been run.

**Fix.** Each node of a private cluster answers notes (`ToyNodes`). The indexers of `GatewayFuzzTest` do too.

**Cost.** None.

**Tests.** `WarmUpTest` and `SwitchDrillTest`, unchanged. All six seeds of `GatewayFuzzTest` failed too.
