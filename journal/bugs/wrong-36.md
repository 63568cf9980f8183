# wrong-36: `load` exited with 0 and no note after a misread

**Found by** a tester, a model. `2026-01-31 10:00:00` and `R$ 24,50` became text, so ranges found the wrong products. `="00123"` kept its wrapping, `4.00638e+12` was taken for a barcode,
and a table saved as lists became one product. A load whose rows no indexer had checked also exited with 0.

**Cause.** The note on text went by a pattern of amounts that had grown one input at a time, and only CSV had it.

**Fix.** One rule, in `NumericShapes`, for both formats: a new field that ends up as text gets a note if half of its values are one run of digits and marks with little around it.
Rounded codes are told in any spelling. One object with no id is refused if it is mostly lists, or has a list of lists; elsewhere such a list gets a note. Unchecked rows give status 1.

| Option | Why not |
|---|---|
| Rewrite times and prices | Users' text stays text, and `01/02/2026` or `1.299` would be a guess |
| A note whenever cells share any shape with a digit | Every column of part numbers would get one, and nobody would read notes. `A-100` and `Desk 120` get none. `R100` does, since it is also a price in rand |

**Test.** `MisreadingTest.amountsAndTimesThatStayTextGetANote` and the five after it; `LoaderTest.silentIndexersAreWaitedForOnceAndDoNotStopTheLoad`.

A later tester found four more, which those tests now have: `/Date(1769853600000)/`, `4.006381334e+12`, a zone's name within a time, and an object of products by id beside a count.
Nine or ten decimals count as rounded only with a `+`, since Java writes exact numbers that way without one.
