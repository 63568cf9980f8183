# Object log: windows

## The problem

With `catching-up.json`, a reader that was 75 s behind on every shard needed 119 to 148 s, and never caught up at 4,096 shards. A shard's minute lay in about
two thousand shared objects, and a reader paid up to a GET for each, on the loop that takes appends. Compaction paid the same way.

## Options

| Option | Verdict |
|---|---|
| Fetch a window of shared objects once, and serve all shards from memory | Not built. It needs readers to move through time together. A consumer with a few reads in flight takes a shard to its end and then the next, and 75 s is 1.5 GB for each service, which has no disk |
| Pack open segments early | Not built. A pack for each of 4,096 shards every 10 s is 400 PUTs a second |
| Windows as a cache, with the shared objects kept | Not built. Seals would be untouched, but the catalog would still hold every small run, and segments would roll every 30 s at 4,096 shards |
| **Windows, written from memory, that replace shared objects** | 75 s of 16 shards, read one after another in `CatchUpTest`: 442 GETs, against 11,984 without |

The price is one more PUT and GET of each byte, so windows are off under a retention that packs nothing. And the rule that nothing of an open segment is deleted had to go.
What replaces it: a run gives way only when the watermark names it. A sealer syncs the watermark after its scan, so it knows if it has missed a window.
A lost window must not block a seal for ever, so the watermark also bridges gaps, provided that the last block is found.

## What followed

Real runs are at 4,096 shards, on a machine that eight others used (load 40 to 50), once each.

| Step | Catching up | Longest wait | What the profile or the logs showed |
|---|---|---|---|
| Windows (`5c90b879`) | 35 s | 1.8 s | The SDK's `toBytes` allocated 4.7 bytes for each that it read. Each service had 8 to 14 full collections |
| A body of exact length; the standby follows only windows (`21c3bebd`) | 35 s | 1.8 s | Still 5 or 6: buffers that live for 5 s fill the old generation |
| Reused arrays, and fewer mixed pauses before G1 marks again | 14 to 16 s, for a lag of 22 in a shortened scenario | 1.3 to 1.5 s | At most one |

I took the longest wait for the death of the service. Logs showed that its shards had moved and confirmed within 0.3 s. At the same moment the balancer gave about
1,090 shards to the writer that had just restarted. It now paces them.

In simulation, a dead service's 1,365 shards are sealed in 312 ms after 23 s of writes, and in 289 ms after 244 s. Each shard still sends its own seal; the fence and the scan are shared.

Compaction in simulation, with the default memory: 17 GETs a second at 60 MB/s in 64 shards, and 144 at 100 MB/s in 1,024. With one round at a time the second fell behind at 80 MB/s.
With 64 shards it also keeps up without windows (114 GETs a second at 100 MB/s), so there the wider queues were the cure.

## Overload

| Seen | Change |
|---|---|
| Slow brokers kept waits of 1.4 s at a load that they could take: writers went on sending a message every tick | The gap between messages grows with the wait. Best goodput in that trial rose from 12 to 17 MB/s |
| A writer that had been refused sent 1.3 to 1.4 times its backlog | The service names each writer's window: 1.0 |
| Three real services on one core confirmed about 100 MB/s, of which about 62 counted. They were suspected again and again, and each move sent a backlog once more | More patience with a service that is behind. My first version withheld probes, and did nothing, since one was always under way. The second is shown only in simulation |

Two limits in the new overload tests were first guesses that the system missed narrowly, and I changed them. Brokers with one of three gone had 80% of their best goodput over 5 s, since the cut
sends the backlog again; the test takes 10 s. A fixed 500 ms for the services' normal wait was their wait before the overload too; the test compares the two.

## Tests seen to fail

With its fix taken out: `CatchUpTest` (no windows); `WindowTest` (release without the watermark, no read-back, no bridging, no standby, one queue for all reads);
`PlacementTest` (no patience; a fixed timeout for seals that are passed on); `BrokerOverloadTest` (a fixed gap); `VerdictTest` (unread writes called lost).

## The whole scenario

With 256 shards it passed in its one run (`aee1e39f`, load 13 to 30): caught up in 9.2 s, a longest wait of 783 ms, and a p99 of 296 ms against a limit of 300.

With 4,096 it has not passed. Two later runs kept every promise about the data, but ran at a load of 100 to 140, with the generator late, so their times say nothing.
The 35 s above may be real: a reader with 48 reads in flight asks each service for about 200 ranges at once, and the queue was 128 wide. It is now 256, unmeasured.
