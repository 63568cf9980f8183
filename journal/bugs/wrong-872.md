# wrong-872: a delete in a deleted index can get the wrong 404

**Open.** **Found by** the developer of [wrong-3](wrong-3.md)'s fix, a model.

**How it shows.** A gateway that has not heard of an index's deletion answers a delete of a document in it with `"result": "not_found"`. OpenSearch gives `index_not_found_exception`. Both are 404, and nothing changes.

**Cause.** The outcome is the same with or without the index, since replicas learn of a new index at different times and must agree. So the gateway goes by its own copy of the metadata.

**Options,** which were weighed by reading, and not built.

| Option | Why not |
|---|---|
| Confirm the metadata after a delete that found nothing | A gateway that is cut off cannot. It would have to give 500 for every such delete, in existing indexes too |
| Let the replica say that it has no such index | One that lags says the same of a new index, so outcomes would differ between replicas |
| Return the shard's generation of the name with each outcome | It should work. It changes what replicas keep for every write, and there was no time to test that |

**Test.** `NameChangesTest.aDeleteAtAGatewayThatMissedTheIndexsDeletionSaysThatTheIndexIsGone`, which is expected to fail.
