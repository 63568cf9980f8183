# loss-40: `move-bucket` reported success for a copy that lacked the log

**Found by** a tester (a model), by reading, and then on real processes. No release had it.

**How it showed.** The command exited with 0, and the new bucket lacked acknowledged writes. They were still in the old one, until an operator would delete that.

| Trigger | Result |
|---|---|
| Two of a store's three sites list two minutes late | In one run of two, `up` was green, and 100 of 100 packed writes could not be read |
| One of two endpoints leads to an empty bucket, which the nodes had noticed and avoided | In both of two runs, 30 of 30 writes could not be read |

**Cause.** The copy ended with the first listing that showed nothing new. Only shared objects were also asked for by name. And the command used every endpoint, where nodes prove theirs.

**Fix.** `CopyAudit` compares the tables in the new bucket with the chains, and the move lists again while anything is lacking. After ten tries it fails, unless it has `--accept-loss`.
Snapshots are copied by their manifests. All endpoints of a bucket must show a new object before anything is fenced.

**Tests.** In `BucketMoveTest`: `aMoveDoesNotFinishWithoutThePacksThatListingsLack`, `aSnapshotIsCopiedAlthoughNoListingShowsIt` and `aBucketWithAnEndpointThatLeadsElsewhereIsNotMoved`.

**Cost.** One more GET for each object of the log, in each try.
