# loss-202: after a reindex, an older external version overwrote a newer one

**Fixed** in 0.6.0. **Found by** an audit of the manual's limits, by a model.

**How it showed.** A document had external version 100. After `reindex`, a late write with version 90 got 200. So it was after `restore`, and after `export` with `load`, and a late write also brought back a document that had just been deleted.

**Cause.** All three wrote plain upserts, so versions began at 1, and none read the notes of deletions.

**Fix.** Two new conditions, from rules 5 on, always hold and bring a version.

| Condition | An upsert | A delete | Used by |
|---|---|---|---|
| `COPIED` | Sets the version | Deletes, and remembers the version | A job's documents, and what a reindex follows |
| `MERGED` | Sets the version, or raises a higher one | Remembers the version if there is no document | `load`, and the deletions of a job's first copy |

A scan gives the notes of deletions with the documents, and a get gives an absent document's. An export has them in its last line, so the format stays 1, and programs that expect a `_source` in every other line go on working.

**Not taken.** `external_gte` for the copies: a source's version falls when a document is created again, and loading an export over its index would no longer roll that back. A line for each deletion in the file: it breaks those programs.
Leaving out expired notes: only a shard's next write tells its running time, and a wrong guess would forget a deletion early. So a quiet shard's old deletions are remembered for another 60 s.

**Cost.** 18 more bytes for each copied write, and a lookup of a note for each get of an absent document. A job or a load that spans the upgrade has new versions for what 0.5.0 copied; the load starts over by itself.

**Tests.** `CarriedVersionsTest`, whose three tests fail without the fix, `ConditionsTest` and `ExportFileTest`.
