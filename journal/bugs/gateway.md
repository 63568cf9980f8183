# Bugs in the gateway and in `load`

| Bug | Found by | Test |
|---|---|---|
| A spreadsheet's row of totals was loaded as a product with the id `Total` | Loading 70 re-saved forms of one small CSV file | `DocumentFileTest.spreadsheetHabitsAreUnderstood` |
| A column headed `ID` was not taken for the id, and a price of `3E+00` turned its column into text | The same | The same |
| A space after each comma became part of every text value | The same | `DocumentFileTest.csvAsPeopleSaveItLoadsLikeTheCleanFile` |
| Health stayed yellow for good after a broker restarted: it expected ended segments to name the new run, but a broker refills them under the old name | Pausing and killing brokers of a real cluster | `HealthTest.aRestartedBrokerKeepsItYellowUntilNoOpenSegmentNamesItsOldRun` |
| A gateway that had just started answered appends after more than 2 s. Its loop was [loading code](../cold-indexers.md#slow-appends-had-the-same-cause), and the time counted only from the end of parsing | The independent check | `AppendDeadlineTest`, `WarmUpTest` |
