# A date histogram lost the minute before clocks went back

**Found by** a tester, a model, by comparing 3,151 generated searches with 0.6.0 on real processes.

**How it showed.** In `America/Goose_Bay`, clocks went from 00:01 back to 23:01 until 2010. The count of the hour that began at midnight fell from 34 to 12, 2 and nothing as the search was repeated on unchanged documents. By days, 0.6.0 was wrong too: 899 and 1 in place of 600 and 300.

**Cause.** `NumberClasses`, and the older `NumberGrouping`, take all dates between two of one bucket to be in it. There, one minute of the next bucket lies amid it.

**Fix.** Both go by `DateRounding.stretches`, which also cuts a bucket where clocks change, and so never falls.

**Tests.** `ClocksSetBackTest` failed before, by days. `DateClassesTest` holds the keys of classes.

**A rest,** found by reading: a document with dates before, in and after that minute counted twice in the older bucket, since only neighbouring values were compared.
`NumberGrouping` now looks through a document's earlier buckets when its keys fall. `aDocumentWithDatesAroundThatMinuteCountsOnceInEachBucket` failed before.
