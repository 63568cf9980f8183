# A check of the brokers' log in the bucket, rollouts, drafts and surges

A tester, a model that wrote none of these, tried them on real processes at `473c4312`, with its own record of writes and its own checker.
**It found one bug, [wrong-150](bugs/wrong-150.md), whose fix holds.** Each trial ran once unless it says otherwise.

## The find

The metadata had no majority for 100 s under a feed on brokers. Three seconds after its return, every disk was lost.

| Run | Health's recoverable age | Oldest write lost |
|---|---|---|
| First | **27 s**, and green | **109 s** |
| Second | Unknown | **109 s** |
| With no outage | 23 s | 23 s |
| With the fix, `bebc67b6` | 110 s | 25 s |

## What held

| Subject | Trial | Result |
|---|---|---|
| Segments leave the brokers | Listings 2 s late, three packs of four lost or damaged beforehand, and kills. Then an outage of the bucket, `recover` without the metadata and a broker, a drain to brokers, `move-bucket`, and the loss of every disk | All 11,100 writes kept their positions |
| The same, where the bucket refuses only the metadata's archive | `recover` | It asked for `--accept-loss`, as health had warned |
| `create` | Empty disks, with bundled stores and with an outside bucket. Then again with only one store's, broker's or indexer's disk left, or only the bucket | Nodes waited until the first, and every later one was refused |
| `/readyz` and SIGTERM | 18 restarts on empty disks under a feed, each as soon as its role was ready | 47,196 writes kept, and none of 6,371 gets failed. In another run, three emptied brokers had all 97 MB at their first 200 |
| Tokens | 29 requests of a limited token, most for another index; an expiry while the metadata was frozen | Nothing leaked or changed, and it expired on every node |
| The guarded switch | The bucket fails in the soak | Rolled back, with exit status 1 |
| Searches in one round | 1,800 random searches of six even or skewed partitions, before and after updates, against pages too long for a draft. 179 also against the tester's own BM25 | Equal hits, scores, totals, facets and sources |
| Feeds that wait at their writer | Nine bursts of appends and bulks with no key, each with an order, and a stop, kill or pause | 228,528 acknowledged writes were logged once, and none of 884 refused ones. None with an unknown outcome was doubled |

## Tests that changed since `2984f420`

| Change | As strict? |
|---|---|
| The outside judge and the bench's let any archived record pass "one backend" | **No.** Both now compare it with its segment on brokers |
| Three tests of the recoverable age turn the archive off | Yes, as that was their setting. The default has since gained a test |
| `OldBrokerDisksTest` and `RestoreAfterLossTest` turn it off too | Yes, for the same reason |
| `LastCopy` takes the bucket's copy of a lost block, and `ChainWatch` lets an ended segment move there | Yes: the copy is read and compared |
| `query-overload.json` asks for three times the best rate, in place of 2,400 a second | The limits are the same, but its results cannot be compared with older ones |
| Three of `SurgeQueueTest`'s trials have a usual load that is 3 to 5 times lighter | **No.** Busy partitions no longer have a limit on surges, so nothing holds their delay short |
| Tests that run `switch` pass `--no-guard` | Yes, as before. But they do not cover the new default under load. This review missed that one passed it to 0.4.0, which [broke a scenario](last-check.md) |

## Not tried

Tokens limited to indexes through the Java producer; a change of secrets; a surge during the swap of an alias; drafts while documents change; a full bundled store while segments move.
From the code alone: `create` skips the bucket if its file lists bundled stores, even after `move-bucket`.
