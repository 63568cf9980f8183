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
| Give the log's PUTs priority in the store | Not built. S3 has no such thing |

Nine stores reached 300 MB/s in and 200 MB/s out each, on machines that take 445 MB/s with plain sockets, so the measurements use 18.
Under the default retention the period is 5 minutes, and snapshots are a tenth as much.
