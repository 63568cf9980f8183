# One protocol for changing names

**Problem.** Three protocols did one job. A deletion was announced to every writer before it was stored. A new alias reserved its name, fenced, and waited for the indexers.
A swap was stored first and fenced afterwards, by the gateway that made it and again by every other. Each had come from a bug of its own
([loss-2](bugs/loss-2.md), [loss-9](bugs/loss-9.md), [wrong-28](bugs/wrong-28.md)), and the last was still wrong: with one writer paused for 0.2 s, the later of two writes went to the old index in 5 and 10 swaps of 10.

| Option | Outcome |
|---|---|
| Store the swap, and have each gateway fence it before use | Built for 0.4.0. It misses Java producers, and a gateway that starts in mid-swap |
| Have producers fence too | Not built. One dead shard would stop a whole producer, and each would ask every writer after each swap |
| **Hold the names at every writer, commit, release** | Chosen. The commit is the one instant at which a name changes, for every sender. A swap is refused while a writer cannot be reached |

[The manual](../docs/internals/aliases.md) has the steps. Two more things follow from them. Only a shard's writer logs its drop, where gateways sent a second copy.
And a writer commits an index before its first write, so a question about names needs no indexer and no scan of the log.

**What looked enough, and is not.**

- *Hold only writes to the old index.* A producer's call to a third index is then logged by a writer that has missed the swap, and ties the call before it to the old index. A bulk does the same to its own rest.
  So a message lists all the names that its sender has pending.
- *Hold only writes.* A sender asks a writer before it refuses an alias that has no write index. One that has missed the commit would confirm the old table, so it gives no answer while it holds that name.
- *The metadata always knows every index.* Not those of writes that 0.4.0 logged and no indexer has applied. Nor at the limit of indexes, where a write is still logged, to be rejected on record, and a deletion may make room before it is applied.
  One stored flag says whether such writes can exist, and only then does a gateway wait for the indexers.

**What it costs.** A swap takes two commits and three questions to each writer, where it took one commit and a question from every gateway. Writes to the alias and its old index wait meanwhile, and for as long as the metadata is down if it fails
between the two commits. A first write pays a commit and a resend, and waits for the metadata. None of this was timed on a quiet machine.
