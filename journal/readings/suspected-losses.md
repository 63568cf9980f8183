# Suspected losses

Suspicions that readings had left untried. Each was forced in the simulator or a simulated world, on the code before its fix. Only the first was also run on real processes.

| Suspicion | Tried | Result |
|---|---|---|
| A trim outruns an emptied indexer | A pause at its warning; a trim while it is down | Both lost the partition: [loss-3](../bugs/loss-3.md) |
| A spare leaves with a takeover's copy | The move held up, the spares removed, then the third disk lost | Lost the segment: [loss-21](../bugs/loss-21.md) |
| A manifest is swapped with a sound one | Two partitions'; an earlier one of the same | The sweep deleted every pack; the scrub passed: [loss-22](../bugs/loss-22.md) |
| `init` and `certs` do not sync | A record of the calls to `fsync` | No folder or certificate was synced: [loss-23](../bugs/loss-23.md) |
| Two brokers are declared lost while the third was cut off | The third cut off from everything for 5 s | The shard waited, unless the third was up again before it had fetched the metadata: [loss-24](../bugs/loss-24.md) |
| Two metadata members have old disks | Beside a laggard, after a power loss | Commands were lost: [loss-25](../bugs/loss-25.md) |
| A sealer misses a lone witness of a tail | Only a follower heard, and it answers 50 ms late | The shard opened short. The sealer now gives the others 0.2 s after a majority, which a takeover from a dead service pays while a member is silent: `LostTailTest` |
| A stale host vouches for a lone member | Two of three nodes on one host | The member passed: [loss-6](../bugs/loss-6.md) |
| An `_append` goes on after a stall and a hang-up | A pause of 0.6 s | It overwrote a later write: [loss-1](../bugs/loss-1.md) |
| A late mapping or commit undoes a refused order | After a deletion that found nothing | Nothing was undone, but the mapping could land on an index that a write had made since. It now yields |
| A drain fills its target | 4 MiB into disks of 3 | It did: [hang-18](../bugs/hang-18.md) |

## Suspected guards

| Suspicion | Result |
|---|---|
| A rejection's reason shows stored values to a `write` token | It did, for `add`: [crash-10](../bugs/crash-10.md) |

The other guards have [been run since](suspected-in-metadata.md).
