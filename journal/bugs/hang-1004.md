# hang-1004: with versioning suspended, each delete left a marker for good

**Fixed** in 0.7.0. **Found by** a tester, a model, on a mock.

**How it showed.** Health told the owner of a versioned bucket to suspend its versioning. Cleanup then left 46 delete markers beside 13 objects, with green health. Markers slow listings down.

**Cause.** In such a bucket, a delete that names no version puts a marker in the object's place.

**Fix.** `S3Versioning` asks for the status before its first delete, or else learns it from a marker that a get meets. `S3Deletes.purge` then deletes the version `null`, looks at each key, and deletes whatever older version shows.
Keys without `s3:DeleteObjectVersion` delete as before, and health names the right.

**Options not taken.** Deleting only the version `null` would never remove an object from the time of versioning. A plain delete and then its marker would bring that object back. Listing versions needs one more right.

**Cost.** One HEAD for each deleted object, only in such a bucket. Markers that are there already stay: a lifecycle rule with `ExpiredObjectDeleteMarker` removes them, and counts as harmless.

**Tests.** `SuspendedVersioningTest`. The tester's case failed before, and passes.

**Tried again.** A tester, a model, suspended versioning on MinIO under load. Health turned green, and the markers numbered 86 before and after 45 s of writes and cleanup.
