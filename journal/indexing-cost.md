# An indexer's cores at the peak, and how soon text shows

**Problem.** In `storefront-half.json` inverting and merging took 2.1 cores against a budget of 1.6, applying 2.3 against 1.6, and indexers' loops 1.7 against 0.7. Text took 2 to 5 s to show in the worst second, where 1 is allowed.

**Result.** Inverting and merging cost about three quarters of what they did. **Applying and the loops hardly moved, and miss their budgets.**

Times are µs of processor time in `PartitionBench` with `shards=8 speed=4`: 625,000 products and 50,000 writes a second, about one copy's share. They are single runs on five shared cores, whose speed drifted by a tenth. Rows with two figures ran side by side.

## Inverting and merging

Four passes over each text's characters, to count, check and divide it, were a seventh of inverting.

| Change | Inverting a document | Merging one |
|---|---|---|
| Words are found in a mask of 64 characters, and ASCII is recognised by the library's copies. Postings are written from the sorted arrays. Terms are compared and copied by two keys | 116 to 97 | 19.5 to 18.9 |
| One worker takes up to 4 MiB and not 2, so a refresh makes one segment and not two. Merges keep their second keys | 83 | 17.3 |
| Segments' own codec for the keywords' pass through Lucene's writer. Left out | 74.6 to 74.0, with texts stored as tokens | |

The first two together took the two steps from 1.19 cores to 0.92. A merge gained little because its cost is spread: reading a term, finding the least, copying a block and writing each take about a tenth.

Sorting words is now a quarter of inverting, and Lucene's writer a fifth. A cache of recent words before the sort would save about 5% by estimate, and was not built.

A follower no longer reads a transferred file back to check it. That was not timed.

**A load at full speed ends with up to 100 segments,** since six workers inverted and only one merged each size. Up to three merges of like size may now run, within the same disk. On five full cores that changed nothing, and it was not timed alone on more.

## How soon a write shows

In most seconds of five runs, a price's p99 was about that second's p99 of queries, and text's about 400 ms more. **The probe is a search, so it mostly measures searches.** The worst second was the first, while searches were cold, or that of a stall.

One cause was the indexer's own: inverting was as nice as the search workers, so cold searches starved it. A refresh's first worker now has the usual priority. One indexer, at 12,000 writes a second on five full cores, one run each with the cheaper inverting in between:

| | Before | After |
|---|---|---|
| Text, the worst second's p99, s | 4.4 | 2.0, while searches' own p99 reached 1.8 |
| Paced entries | 3,550 | 0 |

## Applying

| Change | Result |
|---|---|
| A refresh's documents are installed by their marks, a filter stands before the pending documents, and a write's key and index name are made once | 10.0 to 9.7 a write, all together |
| A round waits 2 ms for the other answers to a poll | With those, 14.3 to 13.8 in a cluster, and 335 wake-ups a second for 388 |
| Blocks of changed rows with room for 2.5 times their rows, not 1.5. Left out | A fifth fewer pauses of the same length, for two thirds more heap |

No method has over 5% of the thread. Patches take 17%, finding rows 17%, whole documents 20%, columns 13% and installing 10%.

| Not built | Why not |
|---|---|
| Columns that are made on first use | By estimate they save 8% on each copy, and merges would give half of that back on the leader. A field's first search would parse every changed row |
| Changing rows in place | Blocks of rows are about 850 of the 1,100 bytes that a write leaves for the collector to copy, so this is the way to shorter pauses. But views, merges and checkpoints read them without a lock |

## The loops

We expected polls to be most of a loop. Reading the log was a quarter of it with one indexer, and an eighth in a profile of 78. The rest is searches' messages, sockets and the metadata.
A stream would spare only the requests, since each shard's page still has to be checked and handed over. That is about a tenth of a loop by estimate, so **it was not built.** Some counting in each round and each search was taken out, about 5% of that profile, and not timed.
