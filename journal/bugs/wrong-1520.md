# wrong-1520: a `set` with a dotted name into a point was rejected

**Fixed before its release.** **Found by** a tester, a model, on real processes, by comparing sources with a model of the writes.

**How it showed.** `{"op": "set", "doc": {"at.lat": 3}}` was acknowledged and then rejected with `[at] needs a geo_point, not an object`, although a dotted name is a path there, and both `add` and `{"at": {"lat": 3}}` worked.
A feed that moved stores so lost its writes once a `reindex` had turned `at` from two numbers into a point.

**Cause.** The check of a patch passed over an object at a point, but took `at.lat` for a new field, which needs `at` to be an object.

**Fix.** `DocumentWalker` passes over that value too, and the document that results is judged.

**Test.** `PointWritesTest.aDottedNameInASetIsAPathIntoAPoint`, which failed without the fix.
