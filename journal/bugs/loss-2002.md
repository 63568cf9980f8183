# loss-2002: the mirror and `move-bucket` copied damage

**Fixed** in 0.8.0. **Found by** a model as tester, on real processes and a mock of S3.

**How it showed.** One read of the first bucket had a wrong bit. Health stayed green and `promote` exited 0, but the new cluster could read no document. A move lost 100 of 200 writes so. A pack that rotted in the mirror did the same.

**Cause.** A copy was compared only with what had been read, and the audits looked only at listings and tables.

**Fix.** A copy counts once its own checksums pass, [read from the target](../checking-a-second-bucket.md). `SnapshotCheck` and the blocks' checksums serve the copy, the mirror's new scrub, `promote` and `move-bucket`. Objects of other kinds are read twice.

**Cost.** A copied snapshot or moved object is read once more from each bucket, so a move keeps the bucket closed for longer. `promote` reads the whole mirror, and so does a mirror that is turned on again. The scrub reads up to 2 MiB/s from the mirror's region. A move from a bucket with a damaged snapshot or block now needs `--accept-loss`.

**Tests.** `MirroredIndexesTest.aMisreadSnapshotDoesNotCount`, and the tests of rot there and in `MirrorTest`. `BucketMoveTest.aMisreadObjectIsCopiedAgain` and the three after it.
