# hang-7: more waits for the metadata than is promised

**Open in part;** the end says which.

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

## What is left

It has a test in `MetadataOutageTest` that is expected to fail.

**A link whose commit is in doubt** still holds up its shard's consumers. The case that stops the members just as a group of shards rolls still meets one in some runs. A record names its segment, and that is the new one if the link has committed, and perhaps the old one if not. Naming either would trade the wait for a wrong answer.
No small way is sound. Each was worked through on paper, and none was built:

| Way | Fails because |
|---|---|
| Name the old segment, or withdraw the roll | The link may have committed. The position then lies in the new segment, and its record changes its name |
| Name the new segment | A takeover may come first. It finds those writes in the old one, and the new id dies |
| Name none, as a roll keeps its backend | Programs written for 0.3.0 may rely on each record's `segment` |
| Hold writes until the link commits | The outage then stops writers in place of consumers |
| Link at a position ahead of the tail | The same doubt returns when the tail gets there, and a takeover before that leaves a gap |
| Announce the roll as a takeover does, and begin it only after that commit | Sound, it seems, but not small. The chain lacks an announced segment's start, so readers would have to get that from the writer. A takeover would have to end the old segment below its tail. A checkpoint of several blocks cannot be announced, and a cut would have to settle the announcement first |
