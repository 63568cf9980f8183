# Object log: recovery that does not trust a listing

## The problem

A sealer fenced a service, listed its objects, and took the end of what it saw for each tail. Against a stand-in for S3 that lists new keys
8 s late, a takeover lost acknowledged writes. Nothing had stated that listings must be current, and the simulated store's always were.

Reading past the last key listed is not enough by itself. Sequences have gaps from failed PUTs, and gaps of any width from cleanup. After an idle
spell the listing may show nothing at all, while the next object has sequence one million.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Refuse a store that lists late | Lag comes and goes, so a check at the start proves nothing about the takeover |
| Wait until a listing shows the fence | Sound only if keys appear in order, which replication does not promise. A takeover would also wait out the lag |
| GET a fixed number past the last key | Misses objects beyond a gap that cleanup made |
| Overwrite one key with the newest sequence | A PUT that lands late puts an old value back |
| Keep the position in the metadata | Commands for as long as the log is written |
| **A watermark below which cleanup deletes, and a bound on the gaps that uploads leave** | Chosen, in 2d906f1 |

## What it costs

A recovery makes 32 more GETs, at once, and two more listings: 44 GETs in place of 12 for 520 objects (`CostTest`). In the simulator at S3's speed,
over 200 seeds with 14 to 18 s of writes each, finding a dead service's tail took p50 465 ms and p99 717 ms, against 315 and 630 at 4c78113.
An append gains no request. With the change `LatencyTest` gave p50 104 ms and p99 164 ms for two services, and 101 and 190 for nine. A watermark is raised only when garbage
lies above the last one.

The stride of 32 also bounds the uploads beyond the newest stored one, which was 128. A smaller stride would make recovery cheaper, and brownouts slower.

One assumption was left: a key that was listed stays listed until it is deleted. [A reading](readings/bucket.md) showed that it can lose writes, and moved the
watermark into the metadata in 72d3675. The figures and the table here are from before that.

## The checks can fail

Each guard was removed in turn.

| Removed | Caught by, in `LateListingTest` |
|---|---|
| The GETs | Seven of its tests, and `RandomRunTest` |
| Looking back from the watermark | `aScanStartsAgainIfCleanupOvertakesIt` |
| Listing the watermarks again | The same |
| Deleting only below the watermark | `aTakeoverFindsObjectsBeyondAllThatCleanupHasDeleted` |
| Raising it only over listed objects | Nothing, at first: a directory named the unlisted object. `aTakeoverFindsAnObjectThatLaterOnesWereListedBefore` now refuses directories |
| The stride | `failedUploadsLeaveNoGapThatHidesLaterOnes` |
| Distrusting an overtaken upload | `anUploadThatVeryManyHaveOvertakenConfirmsNothing` |
| Waiting for a pack to be listed | `sharedObjectsStayUntilTheirPackIsListed` |
| Skipping empty pages | `emptyPagesStopNeitherRecoveryNorReadsNorCleanup` |

The Spin model has no cleanup, so it checks the GETs and not the watermarks.
