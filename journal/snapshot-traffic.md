# Snapshots against the object log

## The problem

On a quarter of the full-size cluster, writes on the object log had a p99 of 4.5 s, and the writers fell back to the brokers. The stores'
machines received nothing for 10 s and then 240 MB/s: every partition began its period at the same moment, and so uploaded at once.

Under a retention of 30 s, snapshots are more bytes than the log. The workload rewrites most Lucene segments within a period, so each
upload is nearly the whole partition. At full size the nine stores took in about 130 MB/s each before the log came to them.

## Options

| Option | Result |
|---|---|
| A random first wait, and later ones shortened by up to a fifth (ab3ac62) | Quarter size: p99 454 ms and no fallback. At full size the uploads fell back into step after the pause that follows the preload |
| Draw the wait again after any pause in writes (b88c3d0) | Chosen. With 18 stores, their intake stayed between 58 and 82 MB/s |
| Upload only when the log has grown by more than the snapshot's size | Not built. It would cut the traffic, but cleanup would lag by minutes where an operator asked for 30 s |

Nine stores still reached 300 MB/s in and 200 MB/s out each, and the log fell back to the brokers. Under the default retention the
period is 5 minutes, and snapshots are a tenth as much.

## Inside the store

We had blamed the machines' network, and ran 18 stores. A trace at quarter size showed otherwise. The stores were under half busy, but in
a burst of snapshots even the first, empty round of a log PUT took up to 520 ms. It stood behind 8 MB messages on the one connection
between two stores, and then behind them again in a disk lane dealt by turns.

| Full size, nine stores, one run each | p99 on objects | Worst shard, there and back | Each store, in and out |
|---|---|---|---|
| Before | 4,305 ms | 572, 1,386 ms | 300, 200 MB/s |
| Bulk objects on their own connections and disk lane, one at a time (f99e546) | 321 ms | 313, 451 ms | 285, 183 MB/s |
| Calls go to a holder of the key, and a round asks only the holders (a267067) | 275 ms | 334, 321 ms | 249, 144 MB/s |

The first row is from a much earlier build, and the object log changed too. The last two differ by little else. A client finds the holders
from the order of its endpoints, which needs no new message and is harmless against any other store. The third copy was never waited
for, so delaying it would only have moved its bytes.
