# Running in containers

A tester who played a platform team could run the cluster only on fixed machines. Its folders came from `init`, nothing said when the next node
could stop, a new secret needed a full stop, and nothing said why searches were slow.

## Who says that a cluster is new

| Option | Verdict |
|---|---|
| A flag in the configuration | It stays there, so a cluster that loses its disks begins again, empty and green |
| A Helm hook at installation | Tools that apply rendered charts may run hooks at every sync, which is the same flag |
| Nodes decide by an empty bucket | The bundled store is lost with the other disks, and a mistyped bucket is empty too |
| One command, by an operator | Chosen. `create` still asks every node and the bucket, and only one member takes it |

With MinIO as the bucket and every disk wiped, `create` refused, and pointed to `recover`.

## Probes

Readiness is a node's own state, and not the cluster's health, by which one dead broker would take every writer from its load balancer. The probes
could not share the binary port, since there the listener speaks first. So every role has a second port.

## Handing over

A stopping node puts its run in the metadata, and is then treated as one that is being removed. A container's address goes silent when it ends,
so the quick verdict on a refused connection does not apply. These are the longest waits of a write in the simulator, when each node of a role goes silent in turn:

| Role | Without | With a handover |
|---|---|---|
| Writer | 462 ms | Under the test's limit of 250 ms |
| Object-log service | 352 ms | 43 ms |
| Broker | Under 250 ms, since two of three confirm | 4 ms |

`down` leaves a file that skips the handover, since nobody stays to take the work.

## The chart as processes

`testing/containers/run.py RELEASE` renders the chart, and starts each pod as the chart's user, with its secrets behind links. With `--roll` it replaces the
authority, the certificate, the nodes' secret, the cluster's token and the store's key, and then moves all 17 pods to new addresses, gated only by `/readyz`.
The load is 500 writes and 50 queries a second, all checked. Its Java client goes on to the other writer when one is away.

The goal is no failed request and no wait over a second, and **no whole run has met it**. Every answer that was checked was right.

| Roles roll | Cores | Longest write | Queries' p99 in the worst second | Failed queries |
|---|---|---|---|---|
| Together | 16, shared, load average 70 | 6.5 s | | 7% |
| Together | 8, quiet | 12.6 s | | 10% |
| In turn; the load ended before the writers and two stores were done | 8, quiet | 0.38 s | 0.36 s | None |
| After the fix below: together, on objects | 16, shared, load average 70 | 2.4 s, after the rollout | 5.2 s | None |
| The same, on brokers | 16, shared, load average 40 | 0.49 s | 1.09 s | None |

One more run in turn outlasted its load, and gave no verdict.

The 12.6 s were the generator's JVM, which remembered the first writer's old address for 30 s, and so reached nobody once the second had moved. Commands now remember one for
a second, as nodes do. Other programs' JVMs and a cluster's DNS have such caches too, so the chart also waits a minute after each pod of an upgrade. These runs do not, and neither does a drain of machines.
The 1.09 s came as the last writer was replaced, and its cause was not found. In the simulator's `RolloutTest`, eight seeds gave at most 225 ms for a write and 123 ms for a read.

The runs leave untested the image, Kubernetes' own checks of the manifests, its DNS and Services, disruption budgets and memory limits. The Compose file's
services were run once in the same way, on a runtime without the JDK's tools.

## Tokens for some indexes

Checking the indexes that a request resolves to would reach into every path that resolves names, and race with swaps of aliases. So a token is
checked against the names as the request spells them, and a route is closed to it until `IndexLimits` lists it. The price is that `/_search` with no index is refused, and not narrowed.

## Finding a slow indexer

Gateways time the indexers, since a starved one cannot time itself. In Chromium, on real processes, an indexer that was stopped for 300 ms of every 350 showed
as `slow`, with a p99 of 295 ms beside 9 ms, while health was green and searches' p99 was 15 ms. Searches avoid such an indexer, so its last figure is kept.
Five minutes was too long for that: the first, cold search had marked the same indexer before it was slowed. It is now 30 s.

## The guard of a bare switch

A guard that sends shards back to a backend which is in trouble would undo a back-out. So the command adds it only on a green cluster. It waits for the soak, since
`drain` is refused while a guard may still roll back, and scripts run one after the other. A switch of 4 shards took 3.3 and 3.8 s. One whose store was frozen just after the order rolled back by itself.

## Erasure was not built

Rewriting every segment that has dead documents, once a day, looked enough. It is not, since a deleted document's bytes also stay in these:

- zstd's dictionaries. They are made of pieces of texts, dead ones too, and a merge hands them on.
- A snapshot's packs, each of which stays while any file in it is used.
- The disk of an indexer that is down.

The backends' shared files and idle open segments need a look too. A stated time that misses one of these would be worse than none.
