# wrong-2011: a `terms` below a `nested` was lower than its stated error allows

**Fixed. Found by** a reader of the manual, a model, and reproduced by the test below. It is the rest of [wrong-1007](wrong-1007.md).

**Cause.** The bound counted the documents that a bucket may lack, and the inner buckets count objects.

**Fix.** Below a `nested`, each such document counts for the 10,000 objects that it may have. A tighter bound would need each part to count the objects of buckets that it leaves out.

**Cost.** The bound is loose. It is still 0 whenever the counts are exact. **Test.** `RecountTest.theBoundOfAFacetOfNestedObjectsCountsObjects`.
