# loss-201: a write by query reached the index that replaced its own

**Fixed** in 0.6.0. **Found by** the tester of the connectors and an audit of the manual's limits, both models.

**How it showed.** A feed filled two indexes side by side. While a `_delete_by_query` or an `_update_by_query` ran on the first, an alias of the second took its name. The request
deleted or overwrote documents of the second that had never matched. A client's `if_primary_term=1` crossed a swap in the same way.

**Cause.** The request wrote by name, on the condition of a `_seq_no` and the term 1, which every index accepted. Two indexes that are fed together have many equal sequence numbers.

**The rest of the kind.** The new check found these too:

| Work | What went wrong | Now |
|---|---|---|
| `_update_by_query` | It brought a deleted index back, empty, or added its fields to the successor's mapping, since a document is mapped before its condition is judged | Each write names its scope |
| `_reindex` | After its `dest` was deleted or swapped, the copy was split between two indexes, with status 200 | The same |
| `export` | After the loss of a replica it began again by name, perhaps with a new, empty index. This one comes from reading | It begins again only with the same generation |
| `reindex` | Its target could be deleted, created and written to between the check that it is empty and the job's commit. From reading too | The commit requires the scope that was checked |
| A keyed resend | If its claim could not be read, `keepFirstTerms` guessed the rules, and could answer with other terms than the first time | Where the rules decide what is logged, the claim is read first, and a failure is a 503. The answer's terms are [wrong-280](wrong-280.md) |

Scrolls, points in time, an export's view, and running restores and reindexes already kept their scopes.

**Fix.** [What a name stood for](../name-stands-for-an-index.md) has the design. Both new conditions count only from rules 5 on.

**Cost.** A write by query logs its index's name twice. A constant `if_primary_term=1` gets 409 for ever through a name that has moved. A `_reindex` into an alias ends with 404 if the alias is swapped.
A keyed resend to a node that has restarted since the key's first use needs a read of the log, if it sends the term 1 through a name that has moved. If cleanup has taken the claim, the latest rules are assumed.

**Tests.** `NameTakeoverTest` takes a name over in six ways, at growing delays into each request. Without the fix its conditions, writes by query and copies fail. `ConditionsTest` holds the old rules,
`KeyClaimsTest` the reading of a claim, and `ExportFileTest` the export's comparison. No test forces the race of `reindex`'s check.

**Wrong guesses.** That deleting and creating an index lets a condition match: the name keeps its shard, whose positions only rise. And that giving the hits the index's own term would be enough: it stops the overwrite, but not the mapping's growth.
