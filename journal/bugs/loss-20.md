# loss-20: a position is given again after two bad disks and a power loss

**Narrowed, and open.** A tester's lead (a model's), shown in the simulator and not on real processes.

**How it shows.** Only two brokers have a shard's last acknowledged block. They lose power within a second, before their receipts are synced. One copy rots, and the other's disk is lost.
The write has no sound copy, so the shard should wait. It opens short instead.

**Cause.** A bad last frame that no receipt lists is just what a torn write leaves. A power loss with a torn write and one lost disk must not hold a shard, and the disks are the same in both cases.

**Fix, in part.** When two of a segment's brokers have restarted or are down, a takeover asks the indexers, writers and consumers' positions, as it does for a tail from a bucket. If one has seen more, the shard waits and says so.
That also covers an old disk beside a lost one.

**Rejected.** Syncing a receipt after each frame and before its answer would tell the two cases apart. It doubles the syncs and the latency of every write, saves no data, and still misses an old disk. It was not built.

**Tests.** `LostBrokerTailTest.anIndexerIsAWitness`. `noPositionIsGivenAgainWhenNobodyHasSeenIt` is expected to fail.

**Cost.** Such a takeover waits up to 100 ms for a silent indexer or writer.
