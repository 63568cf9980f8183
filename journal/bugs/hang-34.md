# hang-34: going on from old metadata waited for a segment that had been packed since

**Fixed** in 0.5.0. **Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** Every member has an old disk, and the operator accepts that loss by the runbook's steps. A shard on objects stayed red if those disks were over a minute old, and health blamed the bucket. It takes more bad disks than any promise covers.

**Cause.** A segment that is open in the old metadata had ended in the lost one, and was packed. Recovering a tail looked only in shared objects and windows, since an open segment is never packed.

**Fix.** If those lack something that a witness knows of, the recovery goes on through the packs. The tail must still reach what the witnesses say. If it does not, the message names old metadata as a possible cause.

**Test.** `OldMetadataTest.anOperatorCanGoOnFromOldMetadataWhoseOpenSegmentHasBeenPacked`, which was expected to fail before.

**Cost.** A listing for each attempt of a seal that would have failed.

**The rest.** After cleanup the segment was gone on either backend, and the shard still waited. [`recover`](../recovery.md) has replaced the runbook's steps, and a rebuilt chain starts at the first segment that is left.
`anOperatorCanGoOnFromOldMetadataWhoseOpenSegmentHasBeenCleanedUp` was expected to fail before.
