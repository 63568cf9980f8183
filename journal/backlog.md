# Draining a backlog

## The problem

`overload.json` stalls all writes for 3 s while clients resend with no backoff. At 200,000 writes a second on 8 cores, waits took 12 s
to return to normal. On 6 cores that were shared with other work they never did (`347aaf5`): each write was sent 1.64 times, and some
producers waited 32 s while the median waited 4 s. A profile put the client's thread in cache misses on each write's own objects, and
its collector in copying them.

| Cause | Change (`dc7246d`) |
|---|---|
| A full window of 30 MiB took longer to answer than the 1 s timeout. So attempts that were only queued were resent, and their late answers thrown away | An attempt does not time out while earlier ones are being answered, and a late answer counts. `BacklogTest` sends each write once |
| A producer that timed out lost its turn | The window lets the oldest writes in first |
| Each write of the backlog was its own entry, with its own array, receipt and answer | Writes that wait for one shard are joined into entries of up to 32 KiB |
| With no backoff, a refusal came back at the speed of the network | Refused bytes stay in the window for 200 ms |

The writer also searched a producer's receipts from the oldest for each resend (`1e1d773`), and started rolls, which send each write
twice, in the middle of a drain (`347aaf5`).

## What failed

The first design was TCP's: a window that halves on a refusal or a timeout, and doubles while answers are quick. It was never
committed. In `BacklogTest` it still sent each write 1.89 times, because a timeout frees the window while the bytes are still in the
writer's queue. And one refusal for one hot shard halved the window for all, which on objects, where throughput is window over latency,
left it at 2 MiB for seconds.

## Measured

`overload.json --set rate=200000`, on 32 idle cores, alternately. The figures are the worst second's p99 from 2 s after each stall; the
goal is 400 ms.

| | Onto objects | Onto brokers |
|---|---|---|
| `b1ee728` | 1,735, 1,627, 1,249 | 31, 32, 89 |
| `853df18` | 1,156, 1,010, 1,169 | 41, 28, 18 |

With cores to spare the gain is modest, so the client was not the whole cause. Judging by when the waits end, the same client and two
writers drain about 590,000 writes a second onto brokers and 380,000 onto two object-log services and one store. A stall of 3 s is gone
2 s later only if the cluster can take 2.5 times its load, and no policy for resends changes that. What avoids the backlog is
[the bridge](sealing.md): a held seal alone stalls nothing.

## Readers after a held seal

In `peak-held-seal.json` the held seal delays no write: the p99 is about 200 ms throughout the hold. It rises to between 250 and 590 ms when the hold *ends*, and stays there for the 10 s
until the switch back. Readers could not pass the cut until its link committed, so the consumer of all 256 shards is then 3 s behind, and the services'
caches hold under a second. They make about 6,000 GETs a second, on code that is still being compiled, and their CPU more than doubles.

| Tried, one run each | GETs a second, over the whole run | p99 of those seconds, ms |
|---|---|---|
| As shipped, three runs | 2,420, 1,691, 1,898 | 228 to 588 |
| End each read where its whole objects would fill a quarter of the cache, so that readers keep together; not committed | 1,737 | 262 to 555 |
| Heaps of 5 GB in place of 1.6, for every node | 726 | Up to 3,768. It was slow before the hold ended too, so the host was probably short of memory |

We guessed that whole objects were evicted and loaded again. The first trial says that most requests are the ranged ones that come before an object is loaded
whole. Loading whole objects at once when many shards lag is the next thing to try.
