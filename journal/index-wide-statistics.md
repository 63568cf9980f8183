# Scoring with the whole index's statistics

**Problem.** BM25 weighs a word by how rare it is. Each indexer sees only its shards, and Lucene's counts include replaced
documents until a merge, of which updates leave many. So the same catalog could rank differently on each cluster, and on each replica.

**Method.** A trial in the indexers' test rig, on commit 1b3fcde with a switch for each option, loaded the 6,764 titles of
Amazon's ESCI sample. It ran `match` for the 608 queries of the ESCI and WANDS sets that find something, and compared 256 shards with one.
Ties count as agreement. The updates were 9,000 skewed rewrites of unchanged documents, over six refreshes.

| Statistics | Indexers | Same top ten, in order | Same first hit |
|---|---|---|---|
| Each indexer's own | 4 | 111 | 517 |
| Each indexer's own | 24 | 32 | 409 |
| Summed from Lucene's counts, after updates | 4 | 410 | 598 |
| **Summed from live documents**, before or after updates | 4 | **608** | **608** |
| **The same**, before updates | 24 | **608** | **608** |

**Cost.** One 35 s run each: 16 shards on 4 indexers, 50,000 documents, 5,000 writes and 1,000 queries a second, a fifth of them text. The
cluster was pinned to 12 cores of a shared machine with a load average of about 60 on 32, so the figures are rough.

| | Query p99, last 15 s | Query p99, with the warm-up | Indexers' cores |
|---|---|---|---|
| One round, Lucene's counts | 32 ms | 107 ms | 5.6 |
| **Two rounds, live counts** | 29 ms | 232 ms | 5.7 |

A third run, of 60 s under Flight Recorder, had a p99 of 88 ms in its second half. The first round took 199 of the search lanes'
1,296 samples there, and of about 3,700 in the indexers as a whole.

**Choice.** A first round that sums live counts, only for searches that score text or are fuzzy. Summing alone, which is OpenSearch's
`dfs_query_then_fetch`, would have left a third of the rankings depending on the history of updates.

Two options were not built. Statistics that are published now and then would save the round, but must hold every term, and a new product's words would be
unknown. A cache of recent sums would save it for common words; the round was too cheap here to justify answers that depend on the node asked.

Fuzzy words made the survey necessary even for filters. A word stands for its 50 nearest spellings, and each indexer's own 50 would
match documents that one shard does not.

**A wrong guess.** A one-shard OpenSearch was expected to be an exact reference. With its default concurrent segment search, its `terms`
aggregations on the ESCI sample were too low (73 for a true 78), so the comparison turns that off. It also scores a spelling that fits
two fuzzy words, as in "flip flops", differently, so the comparison requires two words of such queries to match.

## Exact terms aggregations

The same trade arises for the commonest terms. Sending every bucket is exact but costs thousands of buckets for ten brands, and
sending a few is usually right but cannot promise it. Indexers send a few, with the count at which they stopped. When those
counts cannot prove the answer, the search runs once more with up to 20,000. The cost of the second run has not been measured.
