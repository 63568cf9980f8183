# One time for the cluster

## The problem

At `b3f4009` every node aged things by its own wall clock. With one process's clock stepped, an outside checker showed four harms: a writer two days
ahead closed a shard for two days, one six minutes ahead logged a keyed resend twice, a coordinator three days ahead deleted a log after 7 s of a 48 h
retention, and one end dated a year ahead stopped a shard's cleanup for good. A search for `wallMicros` found more: retired mappings, the history's
dates, and producers' ids.

## Options

Only the last was built, so none of the others has numbers.

| Option | Against it |
|---|---|
| A guard in each place | Each needs something to compare with, and new code would forget it |
| The metadata leader's clock | It is one clock |
| The leader takes the median of clocks in heartbeats | It cannot tell how long a heartbeat waited, so a leader that wakes from a pause computes a time that is behind by the pause. It also needs a leader |
| Each node reads five members, and takes the median | Five small calls a second for each node. Chosen: the reader times its own round trips, and the metadata needs no change |

A node whose own clock is within a second of the median uses its own, so a healthy cluster's timestamps are what they were. That second was later [narrowed to the readings' own error](field-order.md). `ArchitectureTest` keeps
new code off the wall clock.

## Marks that 0.2.0 left

- A timestamp that lies ahead cannot fall. Standing still until its time would stop keys and the indexers' notes from expiring, so it advances at half speed.
- A watermark that lies ahead is lowered to the time of the takeover. That gives up one thing: a producer that the wrong clock issued, and that the shard forgot, is no longer
  refused. Marking new ids would have kept it, at the price of a second kind of id for ever.
- An end that is dated ahead or behind expires with the next one.

## The bucket

S3 refuses a signature that is 15 minutes off, and the SDK corrects itself from the `Date` of that refusal. The bundled store sent none. The first
version of `SkewedStoreTest` then broke a later test, because the SDK also keeps the correction in a static.

## What it does not cover

TLS checks certificates by the node's own clock. If most of the five sources are wrong together, as on one machine, the cluster follows them.

## Checks

The four reproductions pass at `ba6809c`. With `ClusterClock.nowMicros` returning the wall clock, six of the seven cases of `WrongClockTest` fail.
`TrimmerTest`, `SkewedStoreTest`, and the tests of the half speed and of the lowered watermark each failed too, in a run with all those guards taken out.

At `b9bc51a` the outside checker's `clocks` scenario passed with 15 steps of a clock, and so did `partitions`. Simulator seeds 10000 to 11999 passed with clocks skewed five times
as often as usual, several at once. Of seeds 20000 to 20299, with a new producer for each write as well, one failed: in 20177 two metadata members' clocks were wrong together while the
third had just been, and a job's id was refused as dated ahead. Nothing was lost or doubled before that refusal. Two wrong clocks can outvote the rest when few sources answer.
