# wrong-433: the console counted no failure of an `_msearch`

**Found by** a tester, a model, in Chromium. It is a rest of [wrong-209](wrong-209.md).

**Cause.** `SearchMeter` went by the HTTP status, which is 200 even if every item has 503.

**Fix.** An `_msearch` counts as failed if any item has 429 or a status from 500 on.

**Test.** `SearchFiguresTest.aMultiSearchWhoseItemsFailCountsAsFailed`.

**Cost.** None.
