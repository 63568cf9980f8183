# hang-864: servers that lose only large appends each take a loan

**Open.** **Found by** the fixer of [hang-9](hang-9.md), a model.

**How it shows.** Seven or eight services store small objects and lose large ones, and their shards cannot fall back. The writer holds eight large writes, where a dead bucket leaves it four. A large write to a sound service is at times refused for 2 s. Three such services did not show it.

**Cause.** A trial append is small, so each of them passes and gets a loan. By reading, a sound service then needs a trial that is newer than their stalls.

**Not tried.** Trials as large as the write, which would take the memory that they guard.

**Tests.** `StuckShardsTest.norDoesOneThatLosesOnlyLargeObjects` and `shardsOnServicesThatLoseOnlyLargeObjectsStarveNoOther` are expected to fail. The second failed with each of six seeds. It passed with all six for another shard and shorter rounds.
