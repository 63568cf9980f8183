# wrong-16: the console shows false figures in an outage

**Found by** the tester of the console, a model. The cause throughout was that something unknown was shown as zero, or as current.

| How it showed | Now |
|---|---|
| "Documents: 0", and no warning of rejections, with the metadata or every indexer down | A partition is marked `unreported`, and the console and `status` say that both are unknown |
| A stalled consumer's lag fell with the writers down, and it "held back 0 B" after a restart | `lag_partial` and `bytes_partial` mark lower bounds, in the console and in `consumers` |
| Health said "shards fall back meanwhile" when that was excluded | It says that none may be fallen back to |
| Old results stayed under the form | They go when the form changes, or another order comes |
| A silent node kept its green dots | They turn to unknown |
| The chart placed the history's marks by the browser's clock | It uses the status's own time |

**A wrong guess.** The first test wanted null for an unknown count. Java clients of 0.3.0 read those fields as numbers, so they stay, with a flag beside them.

**Tests.** `HealthTest.theStatusSaysWhichFiguresAreUnknown`, and in Chromium `ConsoleTest.whatIsUnknownIsNotShownAsZeroOrAsCurrent`. The words in health and the chart's clock have none.

**Cost.** Three records of the Java client have more components, which breaks only code that constructs them.

**The same mistake elsewhere.** `/metrics` gave the same lower bounds as values. It now has a `_partial` series beside each, and leaves out the size of a partition that nobody has reported. The same test of health shows it.

**A later tester,** a model, saw "Documents: 0" and no warning again while the indexers started. A copy that was opening reported zeros, and one that replayed the log its past; the first replica that was up counted the rejections, ready or not.
Each copy now reports its own count, and only those that have caught up are believed. The test is `RejectionCountTest`. An indexer's figure `rejections_counted` is gone.
