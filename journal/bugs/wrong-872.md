# wrong-872: a delete in a deleted index can get the wrong 404

**Fixed.** **Found by** the developer of [wrong-3](wrong-3.md)'s fix, a model.

**How it showed.** A gateway that has not heard of an index's deletion answers a delete of a document in it with `"result": "not_found"`. OpenSearch gives `index_not_found_exception`. Both are 404, and nothing changes.

**Cause.** The outcome is the same with or without the index, since replicas learn of a new index at different times and must agree. So the gateway goes by its own copy of the metadata.

**Fix.** The outcome of a plain delete that found nothing has the shard's generation of the name, on which all replicas agree. Only if that is later than the gateway's does the gateway confirm the name, as a get does.
If it cannot within 2 s, the answer is 503, and nothing was deleted. A delete with a key, or through an alias, takes the same steps.

**Cost.** None while the gateway knows the generation. The generation travels in place of the seq_no, which is the write's position, so no stored outcome changes its layout.

**Other options,** which were weighed by reading.

| Option | Why not |
|---|---|
| Confirm the metadata after a delete that found nothing | A gateway that is cut off cannot. It would have to give 500 for every such delete, in existing indexes too |
| Let the replica say that it has no such index | One that lags says the same of a new index, so outcomes would differ between replicas |
| Go by the generation alone | It was first thought to work. But a later generation does not say whether the name has an index again, so it would call a re-created index missing |

**A failed attempt,** built and run in simulation. After a delete that found nothing, the gateway asked a replica for up to 200 ms whether the index is missing (`FindMissing`).
A replica whose copy lacked the name confirmed that with the metadata. The test below passed, and a re-created index was not called missing.

It was not kept, because it delays writes while the metadata is away, even in an index that exists. By reading, the wrong 404 also stays whenever the replica cannot confirm in time.

| A delete of an absent document, in simulated time with one seed | Without the attempt | With it |
|---|---|---|
| In a healthy cluster | 3 ms | 5 ms |
| Just after the metadata fell silent, in a new index that the indexers have not heard of | 24 ms | 224 ms |
| Just after it fell silent, in a deleted index | 49 ms | 250 ms |

**Tests.** `NameChangesTest.aDeleteAtAGatewayThatMissedTheIndexsDeletionSaysThatTheIndexIsGone` failed first. The three tests after it add keys and aliases, a gateway that cannot confirm, and an index that has returned.

**Tried again** by a tester, a model, on real processes. A gateway was cut off while indexes were deleted and made again, and returned with the metadata paused. Plain, keyed, aliased and bulk deletes got the right 404 or a 503. Peers relay the metadata, so the gateway may not have been stale by then.
