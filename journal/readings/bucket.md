# Reading: the object log and the bucket

Read line by line: the watermarks, `GapSearch`, `BucketScan`, `Uploader`, `Compactor`, `TableRepair`, `BlockSearch`, `Fetcher`, `BucketLabel`, `CheckedBucket`
and `BucketRecord`, with their callers.

## Found

Each is mended in 72d3675. The first four tests failed on the code as it was, and the last fails without the spans.

| Fault | Test |
|---|---|
| A site that lagged could list an old watermark, or none, after another had listed the new one. A takeover then stopped at a gap of cleanup, and found a tail of 0 for 2 | `aSiteThatLagsHidesNoObjectBeyondAGapOfCleanup` |
| With the head of an object zeroed, the repair built a table from blocks forged inside a record, which hid the real runs | `aRepairTakesNoRecordForABlock` |
| One flipped bit in a block's size led a read into the block, and a forged one there was served although a sound copy existed | `aDamagedSizeDoesNotLetARecordPoseAsABlock` |
| One refused look for the label closed the bucket for up to 10 s | `aBucketThatWasRefusedOnceIsLookedAtAgainSoon` |
| An old copy of the bucket has the label, so a takeover on it gave positions again | `anOldCopyOfTheBucketDoesNotShortenASegment` |

## Where the watermark lives

Only the last was built.

| Option | Why not |
|---|---|
| Trust a watermark once it has been listed for a minute | A timer would carry safety |
| Delete older watermarks first, and GET the listed one | A cleaner that lists late does not know all the older ones |
| Name the live objects below it | Most are deleted before the next raise, and a takeover would GET each |
| **The metadata holds it, with the spans of each open segment** | Chosen. It takes 28 bytes a segment, in a command for each raise and one every 10 s for each busy service |

At first a sealer counted a recorded span into the tail. That is wrong for an old copy, which may also lack what came after the record, so it now waits and scans again.

## The time to find a dead service's tail

A listing may be late anyway, so one made before the fence is as good as one made after. Only the answer that an object is absent has to follow the fence.
`RecoveryTimeTest` over 200 seeds, in simulated time at S3's speed:

| Code | p50 | p99 |
|---|---|---|
| Three listings, two of them after the fence | 480 ms | 827 ms |
| One listing, and the tables loaded while the fence is stored (dd68eae) | 241 ms | 442 ms |

It was not measured on real processes. Seeds 0 to 1,199 of `RandomRunTest`, which now has a lagging site, passed.

## The checks can fail

| Removed | Caught by |
|---|---|
| Waiting for the fence before the GETs | `anObjectThatIsConfirmedWhileTheFenceIsOnItsWayIsFound` |
| Asking again for a listed object that was absent | `anObjectThatIsListedBeforeAGetFindsItIsAskedForAgainAfterTheFence` |
| Starting again under a newer watermark | Nothing, at first. Now `aSealerThatKnewAnOldWatermarkStartsAgain` |
| The spans; scanning again; keeping the old spans in a raise (missed at first) | `aSiteThatLagsShortensNoSegmentThatHasLongBeenIdle` |
| Deleting only below the watermark; raising it only over listed objects | Three tests of `LateListingTest`; one |
| The preflight's refusal, `Content-MD5`, the check for versioning | `ShardsTest`, `S3BucketTest`, `CheckedBucketTest` |

A cluster of real processes started and took writes on brokers while its bucket answered only 503. `up` took 25 s, and health was yellow. `BucketOutageTest` has that case.

## Left

- A copy of the bucket that lacks only the last 10 s passes. So does any copy for a service of 0.2.0, which recorded no spans, if it has the open segments' checkpoints.
- A shard whose newest objects are gone for good waits for good. No command accepts the loss.
- The loss of a segment's last object, with its service, before a directory or the watermark names it, leaves no trace.
- A wholly unreadable object with no directory is never deleted. It has no spans either, so only listings remember it once it lies far below the watermark.
- A forged block that starts in the middle of the offsets of a run's last block could still be served, to a read that starts there, after damage to that block's size.
