# hang-775: an indexer could not pass an accepted loss that no indexer had saved

**Fixed** in 0.8.0, from `set format=latest` on. **Found by** a tester, a model, as part of [hang-720](hang-720.md).

**How it showed.** Indexers lost their uncommitted writes before `move-bucket --accept-loss`. Afterwards they waited for the lost positions until the objects were put back.

**Cause.** The move recorded lost segments, but made no gap of them, and indexers cross only gaps.

**Fix.** The move's audit gives the exact offsets that are missing. The move asks how far the indexers have come, and makes [holes](../holes.md) of what lies beyond them and their snapshot (`LostLog`).
An audit that could not read some object now fails, since that object may have what seems to be missing.

The move makes no hole if the shard's newest segment has lost a part, since the takeover would wait for that. Nor does it while a copy does not open, since that may have the writes.
`recover --accept-loss` ends those waits, as in [hang-640](hang-640.md).

**Cost.** One takeover of the shard, and a second gap at its end. Running jobs fail and named producers get 410, as at any gap. Putting the objects back no longer brings those writes back.

**Tests.** `AcceptedLossTest.anIndexerGoesOnWithoutWhatNobodyHas`, which failed before, and `HolesTest.aReplicaThatWasCutOffWithTheLostWriteIsRebuilt`. The fix was run only in the simulator.
