# wrong-1720: a restore forgot the last deletions of a shard that then stayed idle

**Fixed** in 0.7.0, and for a shard with a gap in 0.8.0. **Found by** a tester, a model, by reading the change for [wrong-1005](wrong-1005.md), and shown on real processes. No release had it.

**How it showed.** Twenty documents were deleted at version 10, and nothing more was written. Minutes later the index was restored to 45 s after the deletions.
The new index took version 5 of all twenty, although a restore remembers the deletions of its instant again.

**Cause.** A restore chose its base by position alone. An idle shard now forgets its deletions with no change of position, so a later base at the right position lacked them.

**Fix.** `Origins` passes over a base that is from after the instant and stands just at its position, if the shard's idle time shows that it may have been swept.
The restore then replays from an earlier base, as it does for a busy shard. If none is left, it takes the oldest of those.

That first left out every shard with a gap, since only a snapshot may have the gap's writes, and each `promote` leaves one in all shards. Now it asks [`Bases.leads`](hang-2013.md) whether the earlier base gives the same documents.
It does not only if the later one may have writes that the log has lost, which matter more.

**Cost.** Such a restore replays from one base earlier.

**Tests.** `CarriedVersionsTest.alsoIfTheShardsHaveSinceForgottenThemWhileIdle`, `AfterGapTest.aRestoreRemembersTheDeletionsOfShardsThatStayedIdle`.
