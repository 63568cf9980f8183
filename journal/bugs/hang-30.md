# hang-30: a switch that met a metadata outage stopped writes, while one service was down

**Fixed.** **Found by** a reading of the fix of [loss-18](loss-18.md), and reproduced in simulation by a fixer (models).

**How it showed.** One object-log service was down, and the other had stored nothing since its restart. The metadata stopped just after a switch was ordered. Shards that had been healthy on brokers took no write until it was back.

**Cause.** That service's first upload waits for the commit of its label. The lead-in ran out unconfirmed after 0.8 s, before the writer had noticed the outage, so it bridged to a segment that could confirm nothing.

**Fix.** After a lead-in that confirmed nothing, a writer cuts only once the metadata has answered a read, as it does before a roll.

**Options not taken.** Confirming without the commit is loss-18. Renewing the label at the start would let an idle service on a copy of the bucket take the label from the right one.

**Looked at too.** No other first upload is a client's write: a shard reaches a service by a cut or a takeover, which stores a checkpoint and needs the metadata anyway.

**Test.** `MetadataOutageTest.writesGoOnWhenASwitchToARestartedServiceMeetsAMetadataOutage`, seen to fail first.

**Cost.** One read for each round of such cuts.
