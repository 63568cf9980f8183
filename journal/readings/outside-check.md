# Checking the new search tier and ownership from outside

The store, the columns, following, the layout, takeovers, ownership and the object log's windows were new since `5dd18ee`.
[The outside checker](../../docs/internals/outside-checker.md) sent no filter, sort or facet, never changed the layout, and gave each indexer a zone of its own.
The checks below were written from the manual, by someone who wrote none of that code.

## The promises

| Promise | Where | Check | Scenario |
|---|---|---|---|
| No answer has half a write, while `set`s of several fields, same-text upserts, new text and deletes race | Store, searching | Each hit is a state of the replay. A filter for a brand with another's price finds nothing | All that have the whole load |
| A hit's source is what matched and what was sorted | Searching | `a hit is what matched`, `pages are right` | The same |
| Totals and facets are exact, and no shard counts twice or not at all | Search, layout | They lie between what surely and what may have matched, and equal the hits if the page has them all | The same, and `layouts` |
| After `_refresh` every search is fresh, on old copies and new | Concepts, layout | `searches are fresh` | `layouts`, `followers` |
| Gets and searches go on during a change. It ends with the numbers that were set, in several zones | Partitions and replicas | `reads go on`, `the layout is as set` | `layouts` |
| A leader that fails costs only time | Following | All of the above | `followers` |
| Replicas are equal at the end | HTTP | The digests must cover every replica of the layout. Ten searches on each gateway, with one right answer each | All |
| Nothing is lost when shared objects give way to windows | Object log | The log is read from its head after each failure, which comes once a new window is on disk | `windows` |
| A writer that reaches no backend loses its shards, and a client that cannot reach one uses another | Concepts | Every shard takes a write within 2 s while the cut lasts | `cut-writers` |

The selftest has 22 more doctored histories, 78 in all. No fault was planted in the product to see these checks catch it.

Not checked: segments of more than a few thousand documents (the shop has 240 products), scores, paging, how soon a write shows without `_refresh`,
overload, the Java client's detours, and the second within which shards are promised to move (the check allows two).

## Runs

Here 12 cores were shared with other work, at load averages of 50 to 180.

| Scenario and seed | Commit | Verdict |
|---|---|---|
| `sample` 1, `layouts` 1 | `5ddfd84` | Pass. `layouts` gave 15 orders, and judged 2,056 searches of the shop |
| `windows` 1 | `5ddfd84`, and `be44f08` for nodes that restarted | Pass. A shard waited 23 s, because the sources changed in mid-run and the writers' launchers rebuilt them |
| `followers` 1 | `be44f08` | Fail: one 500 came after 0.94 s, not 0.7, with the cores 100% busy and no fault. Taken for starvation, and not traced further. Every answer was right |
| `cut-writers` 1 | `be44f08` | Fail: the scenario's own error, below; two answers 0.06 s late on full cores; and no green for 90 s, below |
| `cut-writers` 1 | `635d519` | Fail: a bulk took 8.51 s. The slowest of 225 writes to every shard took 0.94 s |
| `cut-writers` 2 | `ddbe383` | Pass. The slowest write to every shard took 0.92 s |
| `layouts`, `followers`, `windows`, two seeds each, on other machines | `bf3eecd` | Pass |
| `cut-writers` 1 and 2, on other machines | `bf3eecd` | Fail: the scenario's error, and in seed 2 five late answers of document writes |

No run showed a wrong answer, or a lost, doubled or reordered write.

## Found

- **A bulk was answered 0.5 s after its hold of 8 s**, if one shard used up the hold and no replica told of the other items. That last wait is now 0.2 s,
  and the manual names it. The check is unchanged, and is the only test of it. The passing run of `cut-writers` met no such bulk, so six were forced at `c48cbc0`: they took 8.20 to 8.21 s.
- **Every claim of an idempotency key counted as a failed write**, with a warning about the index `_keys`. The list of rejections was right, so only the nodes' logs showed it.
  `theClaimOfAnIdempotencyKeyIsNoFailedWrite` fails without the mend.
- **Metadata members that are all slow in bursts pass the lead round.** On the starved machine they handed over ten times in two minutes, from term 3 to 22. Each compares a median of only three flushes,
  and a new leader may hand over at once. Starvation also kept the cluster from green, so the share of this is unknown. It was passed to the metadata's reader, and not mended here.
- **The scenario asked for the impossible at first:** that a writer which is cut off from all other gateways write to their shards. Each shard may now use any gateway in that one case.
  Its shards stay with it, so clients of the other gateways wait for as long as that cut lasts.
- **`members` rewrote a node's configuration in place** while a client read its port from it, which crashed the client. It now replaces the file.

## After the last mends

At e6773097, on separate machines of 8 cores, all 16 seeded scenarios of `testing/promises` passed: the four new ones with seeds 3 and 4, and the others with seed 42. So did 81 of 82 other outside cases.
The one that failed was a second copy of `members`, whose own client again read a `node.yaml` while its scenario rewrote it.
