# Suspected waits

Models suspected these by reading the code.

| Suspicion | Finding |
|---|---|
| `S3Errors` takes KMS throttling, 307 and `TokenRefreshRequired` as final | True, and fixed with [hang-340](bugs/hang-340.md) |
| `SpareRoom` blocks a drain out of a nearly full store | True, and fixed as [hang-675](bugs/hang-675.md) |
| After the loss of every disk, one waiting shard holds all writes | True, and intended: it is the documented cost of [loss-112](bugs/loss-112.md). A shard that is not rebuilt may hold the deletion of an index that the recovered metadata still has, which would take writes that other shards had acknowledged meanwhile. The hold ends once the brokers and object logs have answered, or are declared lost. `SparePacksTest.afterTheLossOfEveryDiskAllWrites…` shows the hold and its end, with one shard whose packs the bucket refuses |
| Abandoned loads use up the 1,024 names | They can, but nothing waits. The next new name is refused at once, with the request that lists the names, and an interrupted load still goes on and frees its own (`ResumedLoadTest.withEveryNameTaken…`). Freeing names unasked was not taken: nothing tells an abandoned load from one that will be resumed, which would then start over and overwrite later changes |
