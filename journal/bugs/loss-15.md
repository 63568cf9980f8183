# loss-15: the upgrade from 0.2.0 undid conditional writes that had got 200

**Fixed as far as the files and the log can tell. No fix is possible for the rest.**

**Found by** the tester of the operator's tools, a model. 0.2.0 wrongly rejected one write to a product, and then answered ten updates with `if_seq_no`. After the upgrade all ten were gone, while green.

**Cause.** An indexer replays a short, whole log to bring back what 0.2.0 skipped. The skipped write now applied and changed the document's `_seq_no`, so each later condition failed.

**Fix.** The indexer first reads the log to its tails, and keeps its files if any write has a condition. It reads to the tails and not to its own position, since a replica that is behind would otherwise replay, and its files outrank the others'.

**Test.** `UpgradeTest.aConditionThatHeldIsNotUndoneByAWriteThatWasSkippedBeforeIt`, in the indexer's module.

**Cost.** In a partition with conditional writes, what 0.2.0 skipped stays skipped, as it does when the log is long.

**Wrong guess.** That an indexer's files cover its log when it stops. A new tester ran the first script again, and it still failed: 0.2.0 commits its files every 75 s, and not at a stop.

**What the files do not cover** has to be replayed. A write of 0.2.0 whose condition fails is now kept as a note (`Doubts`). If a later `if_seq_no` of 0.2.0 names its position, some client had seen it applied,
so it is applied then, and the rest of the chain holds by itself. That needs no look ahead, and is the same on every replica. Tests: `aConditionThatHeldIsNotUndoneIfTheOldFilesDoNotCoverIt` and `aChainOfSalesComesBackWholeAndOnlyFromTheOldRelease`.
The tester's script passes with no wait before the stop. It costs one note for each such conflict, for good. A client that guessed such a position, and got 409, is taken for a witness. A cluster that 0.3.0 has upgraded keeps its result, unless it has to rebuild from 0.2.0's log.

**Left, and why no fix is possible.** Take the log: upsert, upsert, update with `if_seq_no=0`. If 0.2.0 skipped the second write, the update got 200; if not, it got 409. Which it was depended on a random seed in its parser,
and it stored the outcome nowhere but in its files. The two histories leave the same bytes, and need opposite results. The replay takes the usual one, 409. `aConditionThatHeldIsNotUndoneIfNoLaterConditionNamesIt` is expected to fail.
Stopping writes 90 s before 0.2.0 stops avoids it, since the files then cover the log.

**On record.** Each such write is listed by `GET /_log/doubts` (`DoubtLog`), unless a later condition proves it. The list includes true conflicts, which look the same. Rejections could not serve: they go with the log, must rise by position, and raise an alert.
A request reads all of a shard's entries. What 0.3.0 or 0.4.0 has already replayed is not listed. Test: `anOldWriteWhoseConditionFailsIsInDoubtAfterCleanupAndARebuild`.

## Held until the operator accepts

The list alone let a guess be served as the truth, with green health, unless the operator had read the changelog.

**Fix.** A cluster that comes from 0.4.0 or earlier starts with the setting `doubts=held` (`UpgradeDoubts`). While it lasts, `DoubtHold` refuses a get of a listed document, and searches, scrolls and exports of its index, with a 503 that names the step. Health says the same.
Other documents and indexes are served, and writes go on, so the operator can send the documents again first. A cluster with no doubts notices nothing.

| Not taken | Why |
|---|---|
| Hold the whole upgrade | The doubts are found only by replaying and comparing, in a running cluster |
| Hold the whole partition | It would stop other tenants |
| Hold after 0.5.0 too | That release has served and listed the same guesses, and its upgrade must need no operator |

**Tests.** In the indexer's `UpgradeTest`, the two that end in `IsNotServedUntilTheOperatorAccepts`, and `UpgradeDoubtsTest`.

**Cost.** One true conflict in 0.2.0's last 75 s stops an index's searches until an operator acts.

**Still open.** The write stays undone unless the operator sends it again, for the reason under "Left". Conditional writes, partial updates, restores and the feed of changes go by the guess meanwhile.
