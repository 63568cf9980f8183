# wrong-66: new synonyms changed the hits of an open scroll

**Found by** a tester (a model), by reading the code, and then on real processes.

**How it showed.** A scroll for `sofa` had a total of 100. After three pages `couch` became a synonym, and the scroll gave 430 hits, 30 of them twice.

**Cause.** Each page is a search for what follows the last score, and used the newest analysers.

**Fix.** The metadata keeps no earlier analysers, so such a scroll now ends with a 404 that says why. The check follows each page, since an indexer may know newer settings than the gateway. A scroll of all documents goes on.

**Test.** `ScrollTest.aChangeOfAnalysersEndsOnlyScrollsWithAQuery`.
