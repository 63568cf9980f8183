# loss-251: a replay can take a write that 0.5.0 refused

**Open.** It is the price of [loss-200](loss-200.md)'s fix. **Found by** the model that wrote that fix.

**How it shows.** Under 0.5.0 an existing index gets the `nested` field `variants`, and then refuses `{"price": 1, "variants.sku": null}`. After the upgrade, a restore, a reindex or a rebuilt replica that replays this record applies it, over the document that was there.
So it is with a `set` that overwrites its own misfit, with the writes of [loss-310](loss-310.md), and, as under 0.5.0 itself, with a decimal beyond a double whose field later became a date that reads it. Nothing that 0.6.0 logs is affected, so it ends when the log of 0.5.0 has left the retention.

**Cause.** The same record was taken if it came just before the field, and refused just after. 0.5.0 stored no position or time with a field, no version of the mapping with a record, and no lasting outcome. Both orders can leave the same log and the same mapping, so one of them must replay wrongly.

**What was done.** The refusal stands where the record shows that it came later: the index was nested from its start, or the write, or the document that it met, has a field or a fraction that is no older than the nested field. Otherwise the write is taken, since the other choice loses acknowledged writes.
[The options](../verdicts-and-later-mappings.md) has the evidence that was not used.

**On record.** A replica that takes such a write only by an earlier mapping lists it under `GET /_log/doubts`, as with [loss-15](loss-15.md), up to 1,000 in each shard. The list also has writes that 0.5.0 did take, which look the same.
The entries have notes of their own, which 0.7.0 ignores, so this needs no new format. It costs three notes for each. Tests: `suchAWriteIsListedAmongTheDoubts` and `theListOfSuchWritesSaysWhereItEnds`.
Not listed are a decimal that a later date reads, what 0.6.0 or 0.7.0 has already replayed, and a guess that only a restore, a reindex or the feed of changes makes, in a copy that it then discards.

**No wait would help.** The outcome was never stored, so nothing that comes later can tell it. Holding the index until an operator accepts would close data that has been served for two releases, at each rebuild of a replica.

**Test.** `LaterMappingTest.anEarlierReleasesRefusalStandsThoughNothingShowsThatItCameLater` is expected to fail. Its neighbours hold the cases that are decided.
