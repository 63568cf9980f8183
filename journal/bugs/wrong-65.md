# wrong-65: a first fraction made a sorted scroll skip or repeat hits

**Found by** a tester (a model), by reading the code, and then on real processes.

**How it showed.** A scroll went through 100 products by a dynamic `price` that had only whole numbers. After three pages of ten, a write brought 19.99. In falling order the scroll then ended, with 30 hits. In rising order it began again, and gave 130.

**Cause.** Each page was parsed by the newest mapping. The cursor held a `long`, which was then read as the bits of a `double`.

**Fix.** A pin notes a version of the metadata once its views are open. Its searches see the fields, and the types, of that version.

**Test.** `ScrollTest.pagesJoinUpAfterTheFieldThatSortsThemGetsItsFirstFraction`.
