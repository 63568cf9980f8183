# loss-858: a copy of the bucket that was made while nodes ran can take the real one's place

**Fixed** in 0.7.0 but for two rests. It is what [loss-7](loss-7.md) left. **Found by** a model, by reading. A tester, a model, showed the sleeper on real processes.

**How it showed.** You copy the bucket while nodes run, and start services on the copy. Either the copy lacks writes, and the real bucket is refused from then on. Or a writer and its service sleep meanwhile, wake while the metadata is silent, and acknowledge a write in the bucket that was left.

**Cause.** The label changes only once in a run, so the copy has it. And a service that does not hear from the metadata looks for its fence in its own bucket, while the sealer put it in the copy.

**Fix.** After data, a node stores a numbered mark and records it (`BucketMarks`). A run confirms no data and renews no label without the latest one. A label that an operator stored by hand waives that.
After a pause of 2 s, a node confirms nothing until its metadata is current, or every other user of the bucket finds what it has just put (`Awakening`). A fence that the node knows of counts, whatever its bucket says.

**Cost.** While data is put, each node makes one PUT and one commit a second, and a listing and a delete for every 16, for which no write waits. A run's first put makes one more GET, beside its own. A service that has slept takes no writes while the metadata and another service are both silent, or the metadata alone if it is the only one.

**Wrong guesses.** Marks do nothing for the sleeper, whose copy is whole. Asking peers for the fence is not enough either: a write is lost once the copy is made, fenced or not. One mark a second missed a write that came just after a roll, so up to ten may come in a row. Marks were at first deleted by number, so that recovered metadata found neither its own nor, in a late listing, a later one.

## Left

**The last second.** A copy that lacks only what came after the last recorded mark passes, if every service is killed before the next one. That is up to a second under steady load, or as long as the metadata is down. Open segments are then guarded as in [loss-8](loss-8.md).
A mark before each confirmation was tried, as a label: writes then need the metadata, and three tests of `CheckedBucketTest` failed, such as `twoOnOneBucketDoNotWaitForAbsentMetadata`. An audit at each start would refuse a bucket that has merely lost an object.

**A pair that is cut off.** A writer and its service that keep running, and reach clients and the old bucket but no other node, see just what they would if those nodes were down. Writes must then go on. The sealer sees just what it would if they were dead, since the copy has the same bytes.
A pause that the monotonic clock does not count, as of a suspended machine, is the same case. Comparing the buckets' addresses could narrow it, and was not built: one bucket has many, and two can have one in turn. `move-bucket` has no such gap, since it fences the old bucket.

**Tests.** `LiveCopyTest`. `norDoesOneThatLacksOnlyTheLastSecondOfALoad` and `norDoesOneThatWasCutOff` are expected to fail.

**Tried again.** A tester, a model, ran the sleepers' case three times, and it passed. Under load on a mock, a slow, late-listing and full store, `move-bucket` and `recover` lost none of 465 writes. A pause of an idle service showed [hang-1151](hang-1151.md).
