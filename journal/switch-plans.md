# Where a switch's plan lives, and what may stop an order

## The plan

A switch in waves lasts minutes, so it must outlive the terminal, and any coordinator. These options were weighed; only the last
was built.

| Option | Why not |
|---|---|
| The command sends one order per wave | The guard dies with the terminal, which is when nobody is watching |
| An elected coordinator holds the plan and its timers | It needs a lease, and a paused holder can still release a wave after a pause |
| The metadata holds deadlines | They would compare one machine's clock with another's |
| The metadata holds waves and a step number; each coordinator times the soak on its own monotonic clock | Chosen |

Every change names the step that it was made for, so of two coordinators only the first counts, and a wave that was on its way
loses to a pause. The price is that a new coordinator soaks the present wave again. That errs on the slow side.

A rollback clears its shards in the same command, so it needs no coordinator. It counts as an order, so that a delayed order
cannot undo it.

One thing was missed at first: a held shard is not on its desired backend, which the balancer read as "in mid-switch, do not
move". A paused plan would have stopped all balancing. See [the bugs](bugs/operating.md).

## The guard's figures

Writers time a batch of answers with one reading of the clock, and add each entry to a bucket taken from the bits of a float.
Each second they put six figures per backend in their heartbeats. Cumulative histograms would give an exact p99 over all
writers, but would make each heartbeat carry dozens of buckets, ten times a second. The worst writer's p99 is also nearer to the
number that matters, which is the worst shard's.

In a loop of 64-entry replies, collecting and sending an answer took 23–26 ns with the meter, and 18–20 ns with it left idle. If each of
400,000 writes/s were an entry of its own, all of that would be 1% of the writer's thread.

When the figures trip the guard has [an entry of its own](guard-that-compares.md).

## The preflight

Before, the first writer to pass let an order through. Waiting for all of them has two costs: a paused writer adds its whole
timeout, and one writer that cannot reach the old backend would block a retreat.

So writers are pinged while they try. One that answers pings is waited for; one that does not is given up 0.25 s after another
has passed. And an order that undoes the latest one keeps the old rule.

Measured at 321e1f3, with 256 shards, 4 writers, 20,000 writes/s and S3's latency, on 12 cores of a busy machine:

| Order to `objects` | Stored after | Settled after |
|---|---|---|
| First pass wins (4 runs) | 0.05–0.11 s | 0.20–0.24 s |
| Every writer (3 runs) | 0.12–0.17 s | 0.30–0.32 s |
| Every writer, one of them paused (3 runs) | 0.26 s | 0.78–0.87 s |

A back-out to `brokers` with one writer paused was stored after 0.01 s, and settled after 0.71–0.83 s (3 runs).

The wait for the paused writer lies within the 0.7 s that it takes to be judged down, so it adds nothing to the switch: a takeover
with no order at all settled after 0.86 and 0.88 s.

The first trial paused the same writer every few seconds, and four of its switches took 1.8 to 2.7 s. That looked like a slow
takeover from `objects`. The times fit the metadata's rule that a node which has just come back is judged down only after 2.5 s,
and with 5 s between pauses they were gone.
