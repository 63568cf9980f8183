# A reload that keeps live prices

**Problem.** A shop loads its catalog each night from a file that is hours old, and swaps an alias. In a trial on 0.6.0 the swap undid 332 of 449 live prices.

## How it works

1. The client orders a job, which finds each shard's position at the file's instant, holds the log from there, and makes the new index (`ReloadPlanner`).
2. The client fills that index as any `load` does, and says when it has.
3. A gateway logs the old index's later writes again for the new one (`WriteFollower`), and swaps as a reindex does.

## Options

Only the chosen ones were built.

| Question | Options | Why |
|---|---|---|
| What is carried over? | Whole documents, as a reindex copies them; **the writes themselves** | A product with a new price would have lost the file's new title |
| How is an `add` kept from counting twice when its runner dies? | The source's position as an external version; a count for each id; **a count for each pair of shards** | Versions belong to the shop's own feeds. A count for each id has no bound while the metadata is down and no progress is stored. The heir fences the target, reads the log from the stored marks, and skips that many. A sum of hashes fails the job if a stranger has written there |
| Do a write's conditions hold in the new index? | Ask them again; **ask what the old index decided** | Sequence numbers mean nothing there, and the sender has been told. Replicas remember outcomes for two minutes; older ones come from the replay behind the feed of changes |
| What says that a write was declined? | Its absence from the feed of changes; **its outcome** | That was the first plan. But an update that changed nothing is absent too, and must still overrule the file |
| A plain `set` that the old index rejected, having no such product | Leave it out; **repeat it** | It was acknowledged, and the file may have brought the product |
| Two runs at once | The load's named producer alone; **that, and the last loader's token** | The name is freed when the file is loaded. A second run could then have written the file's rows over the repeated prices |
| Removing a bad load | `DELETE /INDEX`; **a deletion that the job's stage guards** | Found on reading the first version: a slow run could have deleted the index after another had swapped the alias to it |
| The alias moved after the file's instant | Follow each index in turn; **refuse** | The later index's log has the earlier reload's rows as ordinary writes. Moves of aliases are now dated |

## Measured

One run, on 5 cores of a busy machine, which the cluster, the command and a Python client shared: 8 shards on brokers, 2 writers, 1 indexer and the bundled store.
The file had 200,000 documents of three fields. After its instant came 400,000 plain `add`s to random ids, and then a steady feed: 8 producers, together 100 `_append`s a second of 10 `add`s each.
A request's time runs from when it was due to its acknowledgement. The stages were read from `/_log/jobs` every 0.1 s.

| | Time | Feed's requests | p50 | p99 | Slowest |
|---|---|---|---|---|---|
| Before | 20 s | 2,000 | 4.3 ms | 19 ms | 59 ms |
| Starting and loading the file | 10.3 s | 1,031 | 7.8 ms | 59 ms | 94 ms |
| Repeating 443,000 writes, and the swap | 2.9 s | 289 | 5.2 ms | 58 ms | 89 ms |

That is about 150,000 repeats a second, for the cheapest kind of write. Those that change text or have conditions were not timed. The stock in the new index added up to the 445,570 acknowledged `add`s.

## What it leaves

- One gateway repeats every write, in rounds of 4 MiB. It cannot follow a large shop's peak.
- A field that the file and a later write bring with different types [fails the job](bugs/wrong-1501.md). If the write's is a number, the new index takes it or rejects it, on record.
