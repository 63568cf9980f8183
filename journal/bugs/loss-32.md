# loss-32: packed writes could not be read from a store that lists out of order

**Found by** a tester (a model), who ran real nodes against a stand-in store that lists keys in the order of their hashes.

**How it showed.** The bucket passed its trial and took writes. Once they were packed, many could not be read.

**Cause.** `PackFinder` listed from a key on, and took a pack that this listing lacked for absent. Cleanup skipped folders in the same way.

**Fix.** Order is only a shortcut. `Bucket.listAll` lists the whole prefix and sorts it, `PackFinder` turns to that after a miss, and `FolderWalk` skips only while it sees keys in order.
[The other assumptions](../bucket-assumptions.md) were gone through too.

**Tests.** `UnorderedListingTest`, `S3BucketTest` and `CheckedBucketTest.aFlawThatComesLaterIsReportedUntilItIsMended`.
