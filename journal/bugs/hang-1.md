# hang-1: a shard could not leave a dead backend if a broker restarted

**Found by** the records, log and suspects testers (models). An earlier reading had reproduced it, and left it.

**How it showed.** The object log died, and a broker restarted before the fallback's link committed. The shard took no write until the object log returned.

**Cause.** A link that names a broker's earlier run is refused, rightly. The refusal raised the epoch, and the takeover had to seal the dead segment.

**Fix.** The chain records the refusal (`LateLinks`), so that no copy of the link can commit. The writer withdraws its cut (`ShardLog.withdrawCut`): the old segment holds all that was released over the bridge, so it
goes back to that one without asking it anything, and cuts afresh. Any number of brokers may restart.

**Rejected.** Letting the link pass when only one broker has restarted gives up the margin of a disk, and still hangs for two.

**Looked at too.** A takeover's first link has no segment to go back to, so its refusal still starts another takeover. That needs the old backend only if no announced segment has its checkpoint, which is the stated wait
for a writer and its backend that are both dead. A refused copy of a drain starts again, and holds up no write.

**Tests.** `FallbackTest.aShardLeavesADeadBackendAlthoughBrokersRestartBeforeItsLinkCommits` fails without the fix. The model has the new transition: `WITHDRAWN_CUTS` searches 384,994 states, and `WITHOUT_FINAL_REFUSAL` breaks a promise.

**Cost.** One small value in the metadata for each shard, until its next link. Nothing in the usual path.
