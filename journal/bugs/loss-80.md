# loss-80: a recovery that lacked a deletion spoiled the next one, or took later writes

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), from another's lead, and shown on real processes.

**How it showed.** The bucket stalled, a `DELETE` logged its drops, and the metadata was lost within the second before a debt. `recover` reported no loss. While the indexers were still down, 40 documents were appended,
and the unanswered `DELETE` was sent again. It got 200, and all 40 stayed. Without the stall none did.
In the simulator, where only one shard had the drop, the other lost writes that it had acknowledged after the recovery.

**Cause.** The log had ended a generation that the recovered metadata took for the present one. So the new deletion's drops ended nothing. And an indexer that met the old drop made its deletion again, in every shard.

**Fix.** A writer stages a drop only once its deletion is archived or owed, so `recover` has the deletion or asks to accept its loss. After a recovery, a deletion also waits until the indexers have applied the log, and so have met any such drop.

**Cost.** A deletion's drops, and writes to its name, wait for one put, or for a second if the bucket is out. Its answer did so before.

**A second form.** Only some shards had logged the drop, on a debt whose loss was then accepted. The indexers finished the deletion, and it took what the other shards had acknowledged since the recovery.
Now a writer logs a drop on a debt only once its own disk has that debt. If a node shows such a debt, or a writer's disk cannot be asked, `recover` has all writes wait until the indexers have applied the log. So it does for an old copy of the bucket.

| Other option | Why not |
|---|---|
| Hold writes after every recovery | After the loss of all disks, writes would wait for every snapshot to be fetched, although no drop on a debt has survived |
| Log no drop on a debt | An index could not be deleted while the bucket is out or full |
| End the generation at the gap | Another partition may have crossed the gap before the drop is found, so replicas would differ |

**Tests.** `LostDeletionTest` has one for each part, but for the wait for the writer's disk, since simulated nodes note a debt at once.
Two of them used to need an acknowledgement while the indexer was paused. They now accept that the write waits, and check the same documents.
