# loss-80: a recovery that lacked a deletion spoiled the next one, or took later writes

**Open** in one rare form, which is under "It leaves". The others were fixed before 0.5.0 was released. **Found by** an independent tester (a model), from another's lead, and shown on real processes.

**How it showed.** The bucket stalled, a `DELETE` logged its drops, and the metadata was lost within the second before a debt. `recover` reported no loss. While the indexers were still down, 40 documents were appended,
and the unanswered `DELETE` was sent again. It got 200, and all 40 stayed. Without the stall none did.
In the simulator, where only one shard had the drop, the other lost writes that it had acknowledged after the recovery.

**Cause.** The log had ended a generation that the recovered metadata took for the present one. So the new deletion's drops ended nothing. And an indexer that met the old drop made its deletion again, in every shard.

**Fix.** A writer stages a drop only once its deletion is archived or owed, so `recover` has the deletion or asks to accept its loss. After a recovery, a deletion also waits until the indexers have applied the log, and so have met any such drop.

**Cost.** A deletion's drops, and writes to its name, wait for one put, or for a second if the bucket is out. Its answer did so before.

**It leaves** a deletion that only some shards had logged on a debt, and whose loss was accepted. It still takes what the others acknowledge until the indexers return. Like any debt, this one reaches the nodes' disks up to a second late.

**Tests.** Each half of the fix has a test in `LostDeletionTest` that fails without it. `oneThatWasCutShortOnADebtTakesNoLaterWrite` shows what is left, and is expected to fail.
