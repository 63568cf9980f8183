# Placing shards by load

## The problem

The balancer counted shards. In the full-size scenario two shards take 7 times the median's writes, so a writer with one had twice
its share, and nothing kept both off one writer. But a move is a takeover, which delays that shard's writes, so following every change in load
would cost more than it gives.

## Options

None was measured against another.

| Option | Why not |
|---|---|
| Rates in the writers' heartbeats | Up to 4,096 figures, ten times a second, through the metadata leader |
| Rates from the ends of segments | A shard may not roll for hours |
| Exact rates as weights | Noise would move shards for ever |
| Weights in the coordinator's memory | Two coordinators would disagree, and a restarted one would undo the placement before it had measured |

## The choice

The coordinator asks for the tails every 5 s, which needs nothing new in the writers. Only hot shards get a weight, it changes only when
it is wrong by a factor of two, and it is stored in the metadata. So the placement is a function of the committed state, as before, and a cluster
without a hot shard behaves exactly as it did.

Our first weight was the lower of two measurements. `PlacementTest` showed that noise of 30% could later double that and move shards
again; with their mean, 200 noisy periods move none.
