# hang-34: going on from old metadata waits for a segment that has been packed since

**Open.** **Found by** a tester of the operator's tools (a model), on real processes.

**How it shows.** Every member has an old disk, and the operator accepts that loss by the runbook's steps. A shard on objects stays red if those disks are over a minute old, and health blames the bucket. It takes more bad disks than any promise covers.

**Cause.** A segment that is open in the old metadata had ended in the lost one, and was packed. Recovering a tail looks only in shared objects and windows, since an open segment is never packed.

**Why it stays.** It was read, and no fix was built. Looking in packs would help only until cleanup, after which the segment is gone on either backend. Going on then is recovery from a backup, which does not exist:
it must also keep the lost history's segment ids from being used again. The tester suspected that a pack of the lost history could be served under such an id, and three runs did not show it.

**Test.** `OldMetadataTest.anOperatorCanGoOnFromOldMetadataWhoseOpenSegmentHasBeenPacked` is expected to fail.
