# Where the manual of 0.3.0 disagreed with itself, or with the design's promises

A model listed these by reading. Where the product was at fault it is a bug, and where a page was, the page is mended.

## Pages that disagreed

| About | Settled |
|---|---|
| Whether a command accepts a loss | `declare-lost` does, and the README says so |
| Ways to give a position again | An old bucket now stops its shard. Concepts names the rest of [loss-8](../bugs/loss-8.md) |
| Old disks | One counts as the one lost disk. The runbook says why an empty one is better |
| Indexers and cleanup | One stops counting after 10 minutes down, and returns from a snapshot |
| Exceptions to the refusal at 2 s | Concepts adds `timeout`, and the wait for a replica after a write is durable |
| How soon a writer loses its shards | Within a second, or 3 s where the fault is less plain. "Never" was [hang-2](../bugs/hang-2.md) |
| Backing out "at any moment" | The runbook names what it needs. One wait was [hang-1](../bugs/hang-1.md) |
| Losing a coordinator | A switch waits while none is up |
| Stale searches after `_refresh` | [wrong-5](../bugs/wrong-5.md) |
| How soon a write shows | About a second, while the indexers keep up |
| "Applied, or on record" | It is promise 8 |
| A refused request "changes nothing" | A limit of one shard lets other shards log their parts |
| Sending a deletion again after a 503 | With the same `Shardlog-As-Of` ([loss-1](../bugs/loss-1.md)) |
| Rights for rejections and consumers | The list needs `read`, and asking by acks `write`. `operate` may remove any consumer |
| Quotas | Tokens share searches equally. Writes have no quota |
| Losing a zone | The runbook names the layout that it assumes |

## Promises that were narrower than the design's

| Narrower | Settled |
|---|---|
| A keyless document write waits 8 s, and may get a 500 | Stays: a retryable status would make stock clients [double it](../unknown-outcomes.md) |
| Measured waits of over 2 s | [hang-13](../bugs/hang-13.md) |
| Waits with no bound | [hang-1](../bugs/hang-1.md) and [hang-2](../bugs/hang-2.md). Where the tail cannot be known, the shard must wait |
| Reused positions | [loss-6](../bugs/loss-6.md) and [loss-8](../bugs/loss-8.md). Two lost disks of three copies stay beyond the promise |
| An outside bucket is trusted, and the bundled store ignores zones | Missing features, in the README's limits |
| Deduplication ends | Stays, since memory is bounded. A producer past its window is refused, and a key's window is stated |
| A rejection's record goes with cleanup | Stays, and promise 8 says so |
| A swap reordered a producer | [wrong-6](../bugs/wrong-6.md) |
| A drain changes a position's backend | Stays: the position's content is the same, and is on one backend at a time |
| Orders without `if_version`; switches need a coordinator | [loss-1](../bugs/loss-1.md) and [wrong-2](../bugs/wrong-2.md). A switch converges once a coordinator is back |
| Only registered consumers hold back cleanup | Stays: a reader that fell behind gets 410, never a skip |
| Consumers wait at a dead backend; upgrades need a stop | Stays: the only copy is there. The changelog has each stop |
| The search tier does not hold the peak | Speed, in the README's limits |
| `unconfirmed` searches; the heap of changing fields | [wrong-5](../bugs/wrong-5.md) and [crash-4](../bugs/crash-4.md) |
| `load` goes on unchecked; replicas that differed under 0.2.0 | [wrong-9](../bugs/wrong-9.md) and [loss-15](../bugs/loss-15.md) |
