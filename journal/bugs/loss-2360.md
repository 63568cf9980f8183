# loss-2360: `remove` took a bundled store that was the cluster's bucket again

**Found by** a tester, a model, in the fix of [hang-2142](hang-2142.md). No release had it.

**How it showed.** `move-bucket` left the bundled store, and later returned to it as `localhost`. `remove` then took the store for good, with the only copy of the log on objects.

**Cause.** A store counted as left while any address that it had announced was among the former buckets. A return clears only the addresses that it names, which may be other ones or fewer.

**Fix.** Once the cluster has left the store, a move to a bucket of the store's name records that bucket's addresses as the store's.

**Rejected.** Knowing the store by its labels or its marks of moves: a copy has the labels too, and an operator may have emptied the store.

**Cost.** A second move, to an outside bucket that has the store's name, keeps the stores from being removed. Remove them before it.

**Left.** If both moves were made before format 6, the metadata had no addresses to replace, and the store still counts as left.

**Test.** `BucketMoveTest.aBundledStoreThatTheClusterReturnsToByAnotherAddressCannotBeRemoved`.
