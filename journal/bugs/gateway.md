# Bugs in the gateway and in `load`

| Bug | Found by | Test |
|---|---|---|
| A spreadsheet's row of totals was loaded as a product with the id `Total` | Loading 70 re-saved forms of one small CSV file | `DocumentFileTest.spreadsheetHabitsAreUnderstood` |
| A column headed `ID` was not taken for the id, and a price of `3E+00` turned its column into text | The same | The same |
| A space after each comma became part of every text value | The same | `DocumentFileTest.csvAsPeopleSaveItLoadsLikeTheCleanFile` |
| Health stayed yellow for good after a broker restarted: it expected ended segments to name the new run, but a broker refills them under the old name | Pausing and killing brokers of a real cluster | `HealthTest.aRestartedBrokerKeepsItYellowUntilNoOpenSegmentNamesItsOldRun` |
| A gateway that had just started answered appends after more than 2 s. Its loop was [loading code](../cold-indexers.md#slow-appends-had-the-same-cause), and the time counted only from the end of parsing | The independent check | `AppendDeadlineTest`, `WarmUpTest` |
| With 31 nodes starting on 8 cores, three appends were refused after 2.2 to 2.6 s. The timer was on time, so they had lain in their sockets while the loop stalled. Another took 2.2 s behind 100 connections that had queued during a pause. Time that the loop lost in the last half second now counts against a request's patience. The kernel's receive timestamps would be exact, but Netty does not give them for TCP | The independent check | `AppendDeadlineTest` |
| Two appends to a node that had just started still took 2.4 and 2.7 s. The router began its timer only after encoding and a wait in the loop's queue, both of them cold. The checker suspected queued connections, but that node answered later requests within 0.05 s. The timer now starts first, yet a starved node [still answers late](independent.md), and no gain was shown | The independent check, then reading the code | `DuplicateTrapsTest.aNumberedRequestsPatienceIncludesItsWaitForTheLoop` |
