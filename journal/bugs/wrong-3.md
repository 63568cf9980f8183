# wrong-3: a get read another generation of its index, and a stale delete made an index again

**Found by** the testers of the record of requests and of leads, who were models. A get through an alias said "not found" while two names took turns. A delete of one document, at a paused or cut-off
gateway, brought back a deleted index.

**Cause.** A get named its index, and the replica read whatever had that name by then. Every logged write created its index, and the gateway kept idle deletes out by its own copy of the metadata.

**Fix.**

- A get carries its scope. A shard in another generation says that it has no such index, and the gateway resolves the name again.
- A plain delete is logged with `Conditions.KEEP_ABSENT`. With no document to delete, it does the same with or without the index, so replicas agree and none proposes one.

**The same mistake elsewhere.** A search's fetch of a source carries the scope too. `_mget` shares the path of gets. Searches already checked for drops. Rejections are listed by name on purpose.

**Not chosen.** Reading the metadata before each delete. Deletes would stop in an outage, and one that overlaps the index's deletion would still make it again.

**Tests.** `DeletingTest.aGetThatASwapOvertookDoesNotReadALaterIndexOfTheOldName`, `NameChangesTest.aDeleteAtAGatewayThatMissedTheIndexsDeletionDoesNotMakeItAgain`.

**Cost.** One flag in the conditions of new deletes. Records that were logged before replay as they did. A get at a gateway that has missed a deletion now needs the metadata.

**Left.** A gateway that still has not heard answers such a delete with 404 `not_found`, and not 404 `index_not_found_exception` ([wrong-872](wrong-872.md)). As the manual says, a delete with an idempotency key, or in an `_append`, creates its index.
