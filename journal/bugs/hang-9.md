# hang-9: stuck shards starve their writer's healthy ones

**Open, and not yet tried.** Found by the tester of the log, a model.

Shards on a dead backend, with no fallback, fill their writer's memory, and its other shards get 429. `Intake.hasRoom` lets a shard that holds nothing take an entry of any size, so the shares do not hold.
Also, a thousand readers that are a minute behind stall a writer until it loses its shard, since `TailCache.read` walks its list for each.

**Test,** expected to fail: `StuckShardsTest`. The readers' part has none.
