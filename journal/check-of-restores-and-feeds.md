# A check of restores, reindexes and feeds

An independent tester (a model) read the code of `restore`, `reindex`, `export`, the feed of changes and named producers, and tried it on local clusters of real processes.
All three finds came from reading. Each lies where a new feature meets an older rule that was right before.

| Find | Before | After |
|---|---|---|
| [loss-70](bugs/loss-70.md): a reindex loses the rest of a request that its swap has cut | 3 of 12 reindexes under HTTP feeds lost writes, and 1 of 6 under a Java producer | 0 of 24, and 0 of 6 |
| [loss-71](bugs/loss-71.md): a deletion by query goes on in the old index | 200 in both runs, with over 2,900 of 3,000 documents left | 409 |
| [wrong-80](bugs/wrong-80.md): changes of a forgotten index are left out | 4 of 44 changes, in its one run | 410 |

## What held

| Try | Extent |
|---|---|
| Named feeds of every op, `set_nested` and `add_nested` among them, against a model of each position. It judged every change, changes read again up to 100 s later, exports, and restores to random instants | Two runs of about 4 minutes under a retention of 2, with switches and 1 to 4 partitions: 1.1 million writes, 81 exports and restores. The second had 19 kills and pauses, and 21 reindexes under three more feeds |
| `recover` with the metadata lost, and then with two brokers too | 12 restores to instants on both sides, a reindex, mirrors and named producers' sequences were right, or got the documented 410. The gap held no write that the indexers lacked |
| A `load` that is killed seven times, with switches and a reindex | Every document was right, and without the reindex each had the version of one load |
| A mapping with most options, and 28 odd documents and ids | A restore and a loaded export had the same mapping, sources and counts, but for white space around a source |

## Not tried

- No real run left a named producer with a `pending` request, so only the simulator has finished one.
- Links that are cut, a bucket that fails or moves, and a base that is damaged, in the middle of a job.
- A restore to an instant so recent that writes with earlier timestamps are still in flight. It became [wrong-102](bugs/wrong-102.md).
- A `load` through an alias that is swapped in mid-load and swapped back before the load resumes. It became [loss-103](bugs/loss-103.md).
