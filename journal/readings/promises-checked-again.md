# The promises, checked before 0.5.0

A tester, a model that wrote none of the code, ran [the outside checker](../../docs/internals/outside-checker.md) on 16 cores that builds and the whole test suite also used.
After the first run it added reads of a client's own appends, `max_staleness`, the lag header, scrolls, and the scenario `backlogs`. No seed was run twice.

| Run | Commit | Acks, gets, searches | Result |
|---|---|---|---|
| `followers 51` | `5e753d8d` | 47,921; 4,642; 1,449 | Passed |
| `backlogs 52`, 80 s | `4f88b34f` | 118,428; 1,029; 392 | One hold of 0.3 s ended after 0.73 s, where 0.7 is allowed. The cores were 92% busy |
| `partitions 53`, 80 s | `4f88b34f` | 16,984; 1,738; 626 | Passed |
| `backlogs 54`, 90 s, with eight more readers and longer rests | `4f88b34f` | 45,447; 495; 142 | **Failed:** still red 91 s after healing, and 232 late answers |
| `layouts 55` | `4f88b34f` | Stopped, and not judged | **Failed:** not green 91 s after a change with no fault, with shards fallen back. Its start took 85 s |

Both failures probably come from a lack of CPU, **which no quiet run has confirmed**. In `backlogs 54` the cores were 95% busy, and the metadata, which got no fault, reached its 15th term.
A shard took no write for 132 s, and uploads failed because the archive was behind. The end of that log was never read, so 647 answered writes are unverified.
A cluster that keeps itself overloaded would look the same.

"Held" means that no judged run showed a breach.

| Promises | Verdict |
|---|---|
| An acknowledged write is saved | Held in the three runs that ended |
| Consumers see it once, at one position, in one order, from one backend. Timestamps never fall. Resends get the same answer | Held |
| A switch drops nothing and converges. Cleanup waits. Replicas agree, also when rebuilt | Held in the three runs that ended, with 60 orders |
| Outcomes, keys, conditions, rejections and deletions of indexes | Held |
| Gets are fresh. Searches are whole and exact, and fresh after a refresh | Held |
| `max_staleness` and the lag header are true. A scroll shows each document once, as of its opening | Held, in only 133 searches and 38 scrolls |
| Aliases | Held in 61 swaps |
| Consumers' owners, revoked tokens, the history, and no green with a dead node | Held |
| An answer within 2 s, or when the hold ends | **Missed** in two runs, on busy cores |
| The cluster recovers once faults end, and after a change of layout | **Broken** in the last two runs, as above |
| Power loss, damage, clocks, drains, removals, upgrades, `recover`, `move-bucket`, guards, pacing, the full size and a seal's p99 | Not checked |
| The Java client, `load`, the console, limits, scores, analysers, the new queries and points in time | Not checked |

## Changed tests

| Test | Verdict |
|---|---|
| `FeedPacingTest` | **Too weak** as of `2de640f0`: it wanted a green cluster, and then any one ready indexer, so a copy that is stuck for good passes. The slower copy is ready 28 s after the feed ends, so it should end with `awaitGreen()` |
| `ActionsTest.assertTakeTurns` | Right for a bulk that now waits, and a little loose. The 2,000 refused items' reason is no longer checked, and the patient bulk passes even if its items fail for another reason |
| `FreshnessTest.aSearchSentByAnOutdatedStateIsSentAgain` | As strict. Only the key changed, to that of the index |
| `RecoverTest.append` | Sound. It resends the same bytes, only after transient failures, and positions or documents are still compared exactly. A stall of under a minute now passes. The test of 256 shards counts documents, so it would miss a doubled record |
