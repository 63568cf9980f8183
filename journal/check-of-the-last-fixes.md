# A check of the last fixes

An independent tester (a model) read fixes that only their authors had tried. It found [loss-80](bugs/loss-80.md), [loss-81](bugs/loss-81.md) and [loss-82](bugs/loss-82.md) that way, and showed them on real processes.

## What held

One real cluster ran for 150 s under 17 pauses, 7 kills and 6 switches, with the writers' half of loss-80's fix.
Four feeds sent 7,478 requests of six `add`s through an alias that was reindexed 60 times, and every sum was exact ([loss-70](bugs/loss-70.md)).
Each of 16,836 gets lay between what had been acknowledged and what had been sent. Each of 295 acknowledged deletions took all of its index, and no later write.

The early questions of gets, the kept spellings of fuzzy words, and the fixes of loss-60, wrong-70, wrong-80 and hang-60 were only read.
Those of loss-40, loss-50 to loss-54 and hang-50 were not checked.

## Changed tests

| Test | Verdict |
|---|---|
| The audit of repeated drops | Right. It excuses only the same generation's drop after a recovery, and that ends nothing |
| The judge's repeated plans | Right. A stored order's version is always past its condition |
| `FeedReaderTest`'s retention | As strict: it still writes for three retentions, and reads the last half of one |
| `RoutingTest`, `RequestsTest` | As strict. Each example had become supported, and another took its place |

Two slow tests were failing, and this tester changed them. Nobody else has checked that.

| Test | Cause | Change |
|---|---|---|
| The disaster of seed 2000000004 | Since [loss-55](bugs/loss-55.md), a rebuild leaves a gap among the remains of a cleanup. `GapWatch` knew only accepted ones | It excuses a gap that lies wholly below an earlier state's head |
| `LateRequestsTest` | Jobs and whole mappings had no story, and its pattern hid the orders about named producers | All four have one, and pass |

## Leads

- Sequence numbers start anew in a reindex's copy, so an `if_seq_no` from before the swap can match by chance ([loss-100](bugs/loss-100.md)).
- A second alias of the old index is not swapped, and `reindex` does not say so ([loss-101](bugs/loss-101.md)).
