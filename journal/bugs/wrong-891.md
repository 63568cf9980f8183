# wrong-891: a change of settings overtook an index's first text

**Fixed.** **Found by** the tester of [loss-800](loss-800.md)'s fix, a model, on real processes.

**How it showed.** With no fault, behind a burst, a write with an index's first text field was acknowledged. The default analyser was then changed, and indexed that write. Without the burst, the change got 400.

**Cause.** Settings are checked against the fields that exist, and did not wait for earlier writes as a mapping does.

**Fix.** They wait, if they change how a dynamic text field or a dynamic template's field is indexed. A change of a search's synonyms does not.

**Test.** `EarlierWritesTest.aChangeOfTheDefaultAnalyserWaitsForTheFirstText` fails without the fix.

**Cost.** Such a change gets 503 while no indexer applies an earlier write with a new field. Settings are parsed twice.
