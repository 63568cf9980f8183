# Why overload fed on itself

## The problem

At 600,000 writes a second the log path did not level off. Goodput fell to about 200,000, writers gave up on all three brokers, and
shards fell back to the object log while the disk was idle. A CPU profile at 700,000 (`dffc38d`, on a shared machine) showed two causes.

**A byte cost more the larger its message was.** Encoding and decoding took 2,755 samples of the writers' processes, against 4,877 in
their main loops altogether. Jackson reads an array above 250 KB in growing pieces and joins them. On the way out, each queued message
held a pooled direct buffer, so a backlog made the pool clear a new 4 MiB chunk and drop it again. A node that falls behind sends larger
messages, so it fell further behind. [The threading decision](threading.md) had assumed that Jackson's cost is per message, and it is
not.

**One cut shunned every broker.** A writer gives up early on a broker whose oldest message nobody waits for, on the theory that the
other two have confirmed it. Giving up on one changes the placement, so all shards cut, and then nobody waited for the old messages to
the other two either.

## What changed

Arrays of 4 KiB or more now follow their message's CBOR as they are, wrapped and not copied until the socket takes them (`22d64c3`).
The pool's chunks are 16 MiB. A broker counts as lagging only if two others have really confirmed its oldest message.

Hand-written codecs for the hot messages would have done the same for those alone, and left reads, repairs and snapshots slow.

| One run each, shared machine | Before | After |
|---|---|---|
| Acknowledged at 10 s, as the rate passes 600,000 | 447,000/s, p99 1,294 ms | 604,000/s, p99 41 ms |
| p50 over the time at 700,000 | 5,837 ms | 423 ms |
| Attempts per write | 1.50 | 1.20 |
| Fell back to the object log | Yes | No |

The machine was also less busy in the second run, so these show a direction and not a ratio.

## Still there

700,000 is not held. Three brokers write 1.2 GB/s to one disk while the checking consumer, once behind the writers' caches, reads from
their journals. Whichever broker is slowest is then shunned for a second, and its refill adds to the load.
