# A check of the fixes of losses

An independent tester (a model) tried on real processes the fixes that only their authors had tried. Its checker compared each acknowledgement with the log, the index and the replicas' digests.
Recoveries and moves used a stand-in bucket that can refuse requests and hide keys. A row is one run unless it says otherwise, and no time was judged. Every find came from reading.

| Fix | Tried | Result |
|---|---|---|
| loss-40 | Under feeds: a target with two unlike endpoints, listings without packs, late listings, a move back, and `recover` | Held. The first two were refused, and all 16,008 writes stayed |
| hang-50 | Writers and their service sleep through a move, and upload to the old bucket | Held, twice |
| loss-50, loss-51, wrong-55 | Random deletions of eight indexes on both backends, with changes of consumers and the retention just before all disks are lost, twice in a row | Held |
| loss-52, loss-53 | An object log, or three brokers, added during an outage of the bucket and then lost | Held: a refusal, and then a gap |
| loss-54 | Two old brokers' disks, and no metadata | Held: shards waited, and named the positions |
| loss-55 | The same for an expired segment behind a consumer, and a second recovery | Held |
| loss-56 | A recovery from the bucket that was left; another before a move's restart | Held |
| loss-80 | The metadata is lost before a deletion's debt; or after one shard's drop, with and without the writer's disk | Held on brokers. **Broken** on an added object log: [loss-112](bugs/loss-112.md) |
| loss-81, loss-82 | An alias that takes no writes; deletions by query across a swap, by seven kinds of name | Held |
| loss-100, loss-101 | 55 reindexes under pauses, with 32,228 writes through two aliases and 441 conditional ones | Held |
| wrong-102 | Eight restores, each with 36 writes waiting for paused brokers | Held |
| loss-103, wrong-130, wrong-131 | The cases of their reports | Held |
| `archive=on` | Kills and switches, the loss of all disks, a second recovery, a move, and the loss of all brokers | Held: at most 26 s were lost. **Broken** by a drain: [loss-110](bugs/loss-110.md) |
| Restores after a gap | A snapshot inside a gap, or beyond it | **Broken** beyond it, twice: [wrong-111](bugs/wrong-111.md) |
| `compression=true`, with and without TLS | 29,640 documents of up to 1 MiB in three zones, under kills, pauses, switches and changes of the setting | Held. The Java client was not tried |
| wrong-111, loss-112 | The scripts that found them | Held |
| loss-110 | The refusal; then `archive=off`, a drain, and `archive=on` | Held 35 s later. **The recoverable age is too low** until then: twice it said about 30 s, and 109 or 120 of 120 writes were lost that were 69 s old. That is [wrong-113](bugs/wrong-113.md), fixed since |
| wrong-113, by a second tester | That drain; a restart of indexers; writes while all indexers sleep for 30 s; a partition with no live replica | Held for the first two. **Broken** twice by each of the others: health said 10 s for writes of 40 s, and 0 for one of 30 s. On `1078be07` it gives the true age or `null`, **but still said 0 for half a second** after the indexers woke. That was fixed afterwards, and tried only by its author |
| loss-20, loss-24 to loss-32, loss-60, wrong-35 to wrong-39, wrong-70, wrong-80, and those of upgrades | | Not tried |

The first script for wrong-111 proved nothing, as its control showed by failing too. It hastened a snapshot with a retention under which no base is kept.

`three-failures.json`, which missed its limit in [the last check](last-check.md), has since passed three of three on a quiet machine at `6f1855d9`.

## Changed tests

`LostDeletionTest` is as strict as before. Its test of a second deletion still fails without the wait that it guards. Another took a paused gateway for a hold, and now appends through a writer.

## Leads

- In loss-55's case `recover` says "Every acknowledged write is kept", and the expired writes then become a gap.
- An object log that is added during the outage, and again after the recovery, may bring a drop. That was real, and [loss-112](bugs/loss-112.md)'s fix now counts it.
- A client that read `_primary_term` 1 before its index had an alias is not protected by loss-100's fix. That stays, as the manual says: refusing 1 would break programs that follow 0.4.0's.
