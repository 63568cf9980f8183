# Reading: writes through aliases, and what a writer is told

**Read.** `Delivery`, `Dispatcher`, `Inquiry`, `ShardQueue`, `Router`, `AliasFence`, `AliasHistory`, `NameChange`, `NameChanger`, `DropFinisher`,
`ProducerTable.lastEntry`, `ShardLog.offer`, `ActionWriter`, `DocumentClient`, the gateway's path of an answer, and `load`.

## Found and mended

Each has a test that failed before its mend, except the last two: the table's size is by arithmetic, and the misreads of `load` through an alias and of repeated ids were seen on a real cluster.

| Fault | Mend |
|---|---|
| **Doubled.** A shard that had dropped a pipeline's receipts answered its resend with `CONFLICT`, which a swap turned into `STALE`. The producer takes that for "never logged" | Only a numbered request's conflict becomes `STALE`. The test is of the verdict; the second copy follows by reading |
| **Reordered, one document.** Swap, then delete the old index: a write that had stayed behind moved to the new index, after a later write to the same id | Later calls wait for those that stayed |
| **Reordered, one document.** A producer writes to the alias and straight to the new index, and the swap deletes the old one | The producer fails; see below |
| **Reordered, one document.** A late copy of an abandoned `_append` put its rest in the new index, behind the next request | 409 |
| `PUT /INDEX` with `write` alone could take a live alias's writes | It needs `operate` |
| `load` made a long code a `double` beside `""`, refused codes beyond a `long`, missed fractions in quotes, and took a header with no first name for a title | Other types, and status 1 for a fraction that is cut |
| The table of aliases was one message with 1 s to arrive, and a client without it can write nowhere | Pages |
| `load` ignored the mapping behind an alias of several indexes, and said nothing of rows that replaced others | It goes by the write index, and leaves a note |

For the producer that writes under two names, the options were:

| Option | Why not |
|---|---|
| Leave it, with a line in the manual | An old price wins silently |
| Never have two names in flight | Any name may become an alias, so every producer of two indexes would lose its pipeline |
| Log the write in its first shard, against the deleted index | Keeps every order, but needs a generation in the record |
| Fail whenever any later write is in the shard | Fails nearly every busy producer, for an order that no document shows |
| **Fail only if a call since has gone to the new index** | Chosen. Swapping first and deleting afterwards avoids it |

## Checked and sound

- No path gives an unkeyed write a 429 or 503 while a copy may land. The count of copies assumes that the transport never doubles a message, which TCP does not.
- A new Java client, and a new gateway, write through an alias while the metadata is down. That now has a test.
- With no aliases, a Java call costs one more array than in 0.2.0, and one comparison of names for each write. That is by reading, and was not timed.
- The tests of the history, the keyed claim, at-most-once and patterns each fail with their fix out. `DoubtTest` again asserts that a resend keeps its number.

## Left

- When a swap deletes the old index, moved writes may follow later writes to *other* indexes in their shard.
- A first write that races with the creation of an alias of its name can be rejected, on record.
- A swap rewrites each alias's whole past. By arithmetic, one request that swaps some hundreds of aliases passes the metadata's 4 MiB once each has 100 former indexes; it has to be split.
- After 100 swaps, an alias's `_append`s and keyed writes ask every shard.
- `load` takes a row of totals that is not labelled in English for a product, and each page of a paged export for one document.
