# loss-54: a recovery takes old copies of two brokers' disks for current

**Fixed** in 0.5.0 while any witness is left; the rest is [loss-20](loss-20.md#left). It takes more faults than are survived. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it shows.** With one broker down and the bucket out, a shard falls back, and two brokers acknowledge position 1. The metadata is lost, and both brokers return with earlier disks. `recover` leaves no gap, even with `--accept-loss`, and the shard opens at position 1.

**Cause.** `recover` asks only whether a broker's disk is empty. The metadata was the witness of that write, so this is [loss-20](loss-20.md) with a window as long as the archive's lag.

**Fix.** We had argued that such a copy cannot be told from the disk of a broker that was down. That is true of the copy alone, but every other node had seen the metadata that was lost.

- Each node notes once a second how far each shard's log reaches, by the chains and the writers' recorded tails (`SeenEnds`). `recover` puts the furthest into its first state, and a rebuild that finds less waits for the disks, or for `--accept-loss`.
- Since 0.6.0 `recover` also reads what [witnesses](../witnesses.md) have synced before each release, so that second is no window.
- `--accept-loss` leaves a gap in every shard, unless most members' disks are current and no node has seen more. It used to leave one only for a loss that `recover` could name.

| Not taken | Why |
|---|---|
| Demand `--accept-loss` when two brokers have seen an older version than another node | Nodes stop one by one, and note versions a second late. Sound recoveries would be refused |
| Always demand it when the metadata is lost | That narrows the promise that all brokers but one keep every write |
| Count the tails that services vouch for | They may include an upload that was fenced, and never acknowledged |

**Cost.** One more synced write a second on each node while some shard takes writes on brokers, of 8 bytes for each shard. The effect on speed was not measured.

**Tests.** In `OldBrokerDisksTest`, `aFallbackThatOnlyTwoRewoundBrokersHadKeepsItsPositions` was expected to fail before. `otherNodesDisksExposeTwoRewoundBrokersWhenNoLossWasAccepted` has the witnesses, and `RecoverOldBrokersTest` has them on real processes.

**Found on the way.** That test first passed a loss unnoticed. Its cluster was seconds old, so the archive lacked the writer's address, and no other node had noted the writes yet. `recover` hears only the nodes whose folder or address it has.
