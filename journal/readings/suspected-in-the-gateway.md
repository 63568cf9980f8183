# Suspected in the gateway, names and the Java client

A fixer, a model, tried each suspicion. "Shown" is in the simulator, unless it says otherwise.

| Suspicion | What was tried | Result |
|---|---|---|
| `OutcomeFinder` keeps asking old replicas | Held its questions across a join whose partition leaves one indexer | Shown, and fixed: [hang-19](../bugs/hang-19.md) |
| Long histories of aliases pass the limit on a command | Swapped 500 aliases together, between indexes with long names | Shown, and fixed: [hang-20](../bugs/hang-20.md) |
| Java clients stick on a narrow link | A writer that takes 200 KB a second, and a call of 8 MB | Shown, and fixed: [hang-21](../bugs/hang-21.md) |
| A sixth of 100 new aliases get 503 | 100 at once, also on real processes | Two causes, both mended; see [loss-9](../bugs/loss-9.md). The 503s were true and retryable, so it has no id |
| After 50,000 names no index can be made | Made that many on real processes | So it is, with a 400 that names the limit, and a name that was deleted can be used again. It is a stated limit. Freeing names would let replicas disagree, and was not tried |
| One drop is logged twice | Read only | `DropFinisher` sends it under a new id once a shard has forgotten the first. A drop names its generation, and `Notes.drop` ignores one that has ended. No client's write is doubled, but a consumer can see both. It did mislead the wait of [wrong-21](../bugs/wrong-21.md), which is mended |
| A shard forgets a Java producer with a write in doubt | Read, and ran `RefusedProducerTest.aRefusedIdIsKeptWhileACopyIsInDoubt` | It fails for good with `GONE`, as J3 and N6 say. Nothing left in the shard tells a resend from a new write, so going on could double it |
| `load` of new fields fails after 60 s while the indexers are away | Read only | Only if the log past the snapshots has over 200,000 records, or unapplied writes that make that index or those fields. It then loads nothing and says why. Going on would be [wrong-21](../bugs/wrong-21.md) again, so it stays |
| `handle` and `exceptionally` stages turn a bug into a default | Listed every stage that does not look at its error, and read those of the gateway, its clients and the reader | Two could: a write's refresh, and `LogReader.tails`. Their defaults were a 500 and a retry, and no wrong answer. The first now logs the bug and the second passes it on. Neither has a test, since no such bug is known. The stages of other roles were not changed |

## Two later leads

| Lead | Result |
|---|---|
| Health takes about 3 s without the metadata | Not reproduced on real processes. The longest answer took 0.8 s with the members killed, also on a node that had just started, 1.2 s with them paused, and 1.6 s with a writer paused too |
| `WholeBody`'s timer of 10 s starts while a get is queued | It does, but each call has a connection of its own, so only one thread's queue lies between. A first burst of 1,000 gets, of the 1,024 allowed, ended within 1.9 s on busy cores. Not changed |
