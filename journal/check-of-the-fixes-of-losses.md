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
| wrong-113, by a second tester | That drain; a restart of indexers; writes while all indexers sleep for 30 s; a partition with no live replica | Held for the first two. **Broken** twice by each of the others: health said 10 s for writes of 40 s, and 0 for one of 30 s. On `1078be07` it gives the true age or `null`, **but still said 0 for half a second** after the indexers woke. That was fixed afterwards, and is tried below |
| loss-26, loss-29 to loss-31, loss-60, wrong-35, wrong-70, wrong-80, and those of upgrades but loss-28 | | Not tried |

The first script for wrong-111 proved nothing, as its control showed by failing too. It hastened a snapshot with a retention under which no base is kept.

`three-failures.json`, which missed its limit in [the last check](last-check.md), has since passed three of three on a quiet machine at `6f1855d9`.

## The older fixes

A third tester (a model) gave each of these a try that differs from its first case, on `2984f420`. No write was lost or doubled within the promises, and no position was given twice.

| Fix | Tried | Result |
|---|---|---|
| loss-6 | Under feeds, a lone member's disk that is seconds old. Then an old disk with eight nodes as old, enough to take writes | Held. It waited for the other seven, and `recover` kept all 3,072 writes |
| loss-20 | All three brokers return old, with writes on fresh segments that were made as a member died, 1.5 s before a full stop | Held three times. Each shard with such a write waited |
| loss-24 | A proxy swallows the last 20 writes to the third broker while the metadata sleeps. The other two are declared lost, and return later with their disks. Again with sleeping indexers | Held: those 20 lay in gaps, and the index matched the log |
| | The third broker sleeps; or the first returns empty before the second is declared lost | Held: shards waited for the disks |
| loss-25 | Three of five members are old and two lag, with an old writer, service and indexer | Held twice: the archive stopped them. The right disks were then refused for those three nodes' sake, and `recover` kept every write |
| loss-27 | 400 days ahead for 70 s, and back: both backends, a key, a producer, and a deleted index | Held. But a restore of a later instant **lacked every write since**, twice: [wrong-140](bugs/wrong-140.md) |
| loss-28 | The real 0.2.0 issues producers two days ahead, and forgets them. They resend after the upgrade, before and after that date | Held: 410 each time, and new producers wrote |
| loss-32 | A store that lists backwards, five keys a page: kills, switches, packing, a move, and the loss of all disks | Held, for all 3,702 writes |
| wrong-36 | 30 new files, and a load with no indexer awake | 25 and the last held. **No note** for `4.006381334e+12`, a time with `CET` before its year, or `/Date(1769853600000)/`. Two objects that hold products by key beside a number became one document each |
| wrong-37 | 378 requests beside OpenSearch, set-up included | 17 differed: five by `_update` and `null_value`, eight by `1e2`, `-0` or `-0.0` in a query string, a wildcard or an `include`, and four by the last date of a `long` |
| wrong-38 | Health beside a search under eight faults; snapshots that cannot be deleted | Held. Versioned buckets and busy stores were not tried, and `lag_millis` was only read |
| wrong-39 | Resends by producer and key, also after a takeover; three kinds of empty order | Held, but an empty order that was **given twice** took the rollback away. The console's lag was only read |
| wrong-113 | Indexers wake one by one; paused brokers; a service without its bucket; paused metadata | Held for the first three. **Too low** by 11 s in the first answer after the metadata woke, twice, and once by 46 s for 0.1 s after that service died |

The fixes of those finds were tried on `85e292e7`. The restore is refused, the rollback works, the rounded code, `CET` and `{"count": 3, "products": {…}}` are caught, and a histogram has the right far year.
The manual now lists the difference in `_update`. The other misreads and differences, and the age after a service's death, were not fixed. The age is `null` just after the metadata wakes. But in three of nine wakings of an indexer, health **gave the age from before its pause** for up to 0.1 s, once 0 for writes of 15 s.

Two runs under load followed, in which each counter was read back after each write, by a get or a fresh search.

| Build | Faults | Result |
|---|---|---|
| `b31d349d` | 20 kills, terminations, pauses, deafened ports and a full stop, each after an order to switch | 22,326 writes, 19,031 counts and 18,566 reads were right |
| `85e292e7` | Eight outages of the metadata with new fields, deletions and rejections; four kills; `broker_retention=1s` | 5,826 writes and 13,425 reads were right, 2,077 of them in an outage |

## Changed tests

`LostDeletionTest` is as strict as before. Its test of a second deletion still fails without the wait that it guards. Another took a paused gateway for a hold, and now appends through a writer.

| Change, judged by reading | As strict? |
|---|---|
| `UpgradeTest.withPresentTerm` | Yes. It replaces one announced value by an exact one. That comes from the product's own function, so a change of the formula would pass |
| A session for each of the outside checker's nodes | Yes: the same limits, seeds and signals, and its namespace still ends them all. Runs on busy cores no longer starve the cluster by accident. The drill has no such change |
| `curl --retry` in the drill | Nearly. The last count must still be exact, but curl also repeats after a 500, which the API does not ask for |
| The drill's check of the age, moved before the disaster | No. It now rejects `null`, which passed before. But it waited without limit, which `.ci/runbook` now bounds, and nothing checks the age after the recovery |
| Disaster seeds under the archive | Yes. No check changed, since a refused order was always ignored. While drains to brokers were refused, only odd seeds made them |

## Leads

- In loss-55's case `recover` says "Every acknowledged write is kept", and the expired writes then become a gap.
- An object log that is added during the outage, and again after the recovery, may bring a drop. That was real, and [loss-112](bugs/loss-112.md)'s fix now counts it.
- A client that read `_primary_term` 1 before its index had an alias is not protected by loss-100's fix. That stays, as the manual says: refusing 1 would break programs that follow 0.4.0's.
- With three brokers, two that are declared lost leave the shards waiting for another broker. If one of them starts empty before the takeover, they wait for its old disk again.
- wrong-140's refusal names a date to give, at which by its own account an index that was deleted meanwhile is not found.
