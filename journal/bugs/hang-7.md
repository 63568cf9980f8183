# hang-7: more waits for the metadata than is promised

**Fixed.** The same wait at a switch is [hang-670](hang-670.md).

**Found by** the testers of the record of requests and of leads (models).

**How it showed.** Without metadata, a roll that was due stopped consumers, and one new field failed every document write of its shard.

**Causes.** A writer took 1.5 s to notice an outage, and rolled meanwhile. Writes past a link that has not committed lie in no known segment, so `ShardLog.mark` stays there.
And `Applier` applies a shard in order, so all writes wait behind one whose field has no type yet.

**Fix.** A writer reads the metadata just before each round of rolls, so only an outage that begins within that one commit catches one.
A node that hears no metadata keeps a document request with a new field or index out of the log, until the metadata answers or its time is up.

**A tester** broke that twice. A delete with a key or an external version makes its index, and was not held. And a held write landed after its caller had left, over its successor; it is now dropped
(`aDeleteThatWouldMakeItsIndexWaitsOutsideTheLog`, and a case of `LateRequestsTest`).

**Tests.** `MetadataOutageTest.noRollBeginsInTheFirstMomentsOfAnOutage` and `aDocumentWithANewFieldWaitsOutsideTheLog`.

**Cost,** unmeasured. One read for each round of rolls. A bulk with one new field gets 503 as a whole, also from a node that alone is cut off.

A new field that is in the log all the same is now [overtaken](../overtaking.md).

## A roll whose commit is in doubt

That still held up its shard's consumers. A record names its segment: the new one if the link had committed, and the old one if a takeover came first.

**Fix.** The takeover now gives the same answer as the link. Each batch of a roll names the new segment (`RollNote`), and a takeover that finds one last in the old segment adopts the new one, unless it has no write.
A released write is durable in both, so the writer can name its segment at once. Fates keep that segment until the next link, and a roll's link is not refused for its place. That is a flag on the link, so older logs replay as they did.

The same kind had two more cases: a reader that had not heard of a committed link, and a takeover's announced segment. Writers now describe the segment to the reader.

**Tests.** `MetadataOutageTest.consumersGoOnPastARollThatWasDue`, `LinkInDoubtTest`, `RollTest`, and five new guards in the Spin model.

**Cost,** unmeasured. A batch in a roll has 17 more bytes, and an answer to a consumer describes a segment. A takeover in mid-roll seals two segments in turn, and cannot overlap its commit with them. A deposed writer's orphans stay until its heir links.
A planned cut waits for a roll. If an urgent cut replaces a roll and the metadata fails just then, that roll's writes wait for the shard's next write ([hang-862](hang-862.md)). Damage in its new segment can close the shard ([hang-732](hang-732.md)).

**Limit.** After `recover`, a rebuild takes the roll's segment if it reaches as far as the old one. If the old one reaches further, it keeps the records, and their name changes. Cutting it short could drop writes that an heir had shown.

**Wrong guesses.** A note alone is not enough: after a cut has replaced the roll, a takeover would adopt a segment that lacks released writes. Hence `OpenSegment.abandonRollTo`.
Noting only the batches after the link's proposal would leave the earlier ones unnamed on a shard that then falls idle.

These were rejected on paper:

| Way | Fails because |
|---|---|
| Name the old segment, or withdraw the roll | The link may have committed. The position then lies in the new segment, and its record changes its name |
| Name the new segment | A takeover may come first. It finds those writes in the old one, and the new id dies |
| Name none, as a roll keeps its backend | Programs written for 0.3.0 may rely on each record's `segment` |
| Hold writes until the link commits | The outage then stops writers in place of consumers |
| Link at a position ahead of the tail | The same doubt returns when the tail gets there, and a takeover before that leaves a gap |
| Announce the roll as a takeover does, and begin it only after that commit | Sound, it seems, but not small. The chain lacks an announced segment's start, so readers would have to get that from the writer. A takeover would have to end the old segment below its tail. A checkpoint of several blocks cannot be announced, and a cut would have to settle the announcement first |
