# loss-50: a recovery deleted an index that had been loaded again on objects

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), by reading, and shown on real processes.

**How it showed.** An index was deleted on brokers, the shard moved to objects, and ten documents were written to the same name. Every disk but the bucket's was then lost, before the next snapshot.
After `recover --accept-loss` the log had the ten writes and the index had none. Health was green, and no rejection was on record.

**Cause.** The drop lay in the gap where the brokers' segment had been, so the replay put the new writes into the deleted generation. `recover` logs each name's last drop again, but at the end of the log, and that deleted them.

**Fix.** A change of names stores a `Deletion`, with each shard's position at the hold. No write to the name lies between that position and the drop, so a replica that crosses a gap beyond it can end the generation there.
The drop's own position would do too, but is known only after the commit, and a crash could come between the two. Ending every deleted generation at every gap would bring back documents that were deleted after it.

A deletion has no record if an earlier release made it, or if an indexer inferred it from a drop. Its drop is still only logged again, which matters until the next snapshot.

**Tests.** `ClusterRecoveryTest.anIndexKeepsTheWritesOnObjectsOnlyIfTheyFollowedADeletionWhoseDropIsInAGap` and `aDeletionIsOnRecordUntilASnapshotHasItsDrop`.
