# hang-2440: a slow writer kept its shards on objects, and its last shard everywhere

**Fixed. Found by** a model, in the simulator. A writer whose every message took 60 ms longer kept writes waiting for 0.5 to 0.6 s without end, on both backends, where the others took 8 and 165 ms.

**Causes.**

- `Laggards` named a writer for one tick in every 5 s. On objects an heir needs a service that has passed a test of the bucket in the last 0.6 s, and that test only began with the question. So no heir was ever found.
- Its limit of four times the median writer's wait came to 0.8 s on objects at full size.
- A laggard kept its last shard, which then was the worst one. Idle, it looked well, and got more again.
- One quick second began the 5 s anew. At full size a writer with a median of 170 to 360 ms kept its shards for over 10 s.

**Fix.** A laggard stays due until shards have moved. The limit is twice the median and 100 ms more than it, with the time of the leader's knocks added, since a writer's own figures leave out its sockets. Quick seconds only count against slow ones.
If half of its shards do not help, the rest follow 3 s later, and none return while its knocks are slow.

**Cost.** The other writers carry all of a laggard's shards, which among three writers is half as much again.

**Tests.** `StarvedWritersTest.oneWhoseMachineIsSlowKeepsNoShardUntilThatIsOver` and `aQuickSecondNowAndThenDoesNotSaveIt`.
