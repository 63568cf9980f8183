# wrong-533: `recover` said that every write was kept while a shard waited for lost ones

**Fixed.** **Found by** the developer of the [witnesses](../witnesses.md), a model.

**How it showed.** With whole metadata, `recover --accept-loss` printed "Every acknowledged write is kept" and left no gap. The shard waited again, and only a second run freed it.
A wait for two emptied brokers went the same way.

**Cause.** `recover` reads no log, and only the writer's memory knew why the shard waited.

**Fix.** The takeover records a `Shortfall` in the metadata, which lapses when the shard opens. `recover` names it, and `--accept-loss` leaves a gap in that shard.
Plain `recover` refuses if the metadata is whole. Otherwise it names the loss and goes on, since the writes may be back and the cluster cannot be started to see.

| Option | Verdict |
|---|---|
| A gap in every shard for each `--accept-loss` | Sound shards' consumers get 410, and plain `recover` still says nothing |
| Take every shard that is not open for a short one | An ordinary takeover would count as a loss |
| Compare the witnesses with the backends | `recover` would have to rebuild each chain without the brokers' processes |

**Tests.** `WitnessTest.acceptingTheLossEndsTheWaitForGood`, and the three after it.

**Cost.** One commit for each owner of a waiting shard. Its value stays in the metadata, at most one for each shard.

**Left.** A loss that no takeover has met is unknown to `recover`. The shard then waits at the next start, as the output says, and one more run frees it.
