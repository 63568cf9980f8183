# hang-35: the probes of a slow backend piled up

**Fixed.** **Found by** a tester's reading of the code, and reproduced in simulation by a fixer (models).

**How it showed.** Shards had left a slow store, and one was idle. After six minutes the service's watermark had grown to 11 KB, and it grew on. Each probe also left an object. The watermark is one metadata command, and cleanup needs to raise it.

**Cause.** A probe borrows a segment id from some shard, and that counts as open until the shard next links. An idle shard never rolls.

**Fix.** A shard that has lent 128 ids rolls, even if it is empty. Only a writer's first eight shards lend them, so about a thousand are open at most.

**Test.** `FallbackTest.theProbesOfASlowStoreDoNotPileUpBesideAnIdleShard` fails without the roll.

**Cost.** While a backend is distrusted, each writer adds a segment a minute at most. Its probes reach only the servers that those eight shards would use.
