# hang-11: a node that can never join, or never leave, says nothing

**Open. No fix has been tried.** Found by the testers of stress, of guards and of the operator's tools, who were models.

| How it shows | Where |
|---|---|
| A node with a removed name, or a wrong backend, runs on outside the cluster in silence | `Membership.reconcile` |
| So does one with a P-521 key, or a certificate that `certs` signed wrongly | `Tls.node`, `Peer.closed`, `Authority` |
| A bucket cannot use web identity | The AWS `sts` module is not shipped |
| `remove` of the last running indexer never ends | One that was declared lost counts as staying |
| As pid 1, the launcher waits for its own stale lock | `lock` in `shardlog` |

**Test.** `HealthTest.anIndexerThatIsLostDoesNotCountAsTheOneThatStays`, expected to fail. The other rows have none.
