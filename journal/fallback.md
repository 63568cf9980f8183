# Falling back without an operator

## The problem

The cut lets a live writer leave a dead backend, but only on an order, and an operator takes minutes. The aim is that no write
waits 3 s through the total loss of either backend, without flapping.

## Who decides

| Option | Against it |
|---|---|
| The coordinator, from heartbeats | A hung bucket behind live object-log services sends good heartbeats. It also adds a role and two commits to the path |
| Each shard, from its own waits | An idle shard learns only by making a write wait 2 s, and 256 shards would each probe |
| Each writer, for all of its shards | Writers can disagree; but that is right when only one of them is cut off |

We chose the last. Nothing is stored: the shard's `target` stays as ordered, and the chain shows where it really is.

## What counts as silence

No headway at all, by the servers that a shard awaits, for 2 s. A slow backend that still makes progress is not left, since moving
a brownout's load is the operator's call. Each backend replaces a single dead server in about a second, which is why the limit is
not lower. The writer counts its own 50 ms ticks rather than time, so that being paused for 5 s does not make it blame the store
(`FallbackTest` has this case).

At first each shard judged by its own confirmations. Past the network's limit a queue is longer than 2 s, so working brokers were left.

| Sign of life | Against it |
|---|---|
| This shard was confirmed | The bug above |
| Any shard was confirmed by that backend | After a cut the queue holds abandoned copies, which confirm nothing. And with many brokers, a shard on two hung ones would wait 10 s while others progress |
| Two of this segment's brokers answered any parcel of this writer (chosen) | One more method in the backend's contract |

Three things deepened the overload itself. A parcel was sent again after 1 s, though it was only queued, and the late answer was thrown
away; now it is sent again only when a later one has been answered, or as a single probe. A broker that was a millisecond
behind the other two was given up once their common queue passed 3 s, which cut every shard; now only its lag behind them counts. And rolls, which send each write twice until
the old segment has caught up, went on as usual; now one that is only due to age is put off while the backend lags.

## Coming back

A probe appends to and reads a segment that is never linked. Under the rule for segment ids it is an orphan, and needs no
cleanup of its own. The preflight of a switch is the same probe. In simulation, a store that is down for 4 s of every 6 is left
once and not returned to.
