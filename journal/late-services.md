# Leaving a service before its backend

## The problem

In a run at full size (`a9a11ced6`), 614 unordered moves took the worst shard from 774 ms to 1,362. All came from four bursts, each by the writers of one zone, whose one uploader was late. Three services idled throughout.

| Second | The uploader's machine | Its uploads, ms |
|---|---|---|
| 114 | Lost one core of five to its host | 510 |
| 127 | Its traffic fell to a half, with nothing stolen. Not traced further | 467 |
| 181 and 194 | Received 250 to 320 MB/s, where the log was 80, and went on after its shards had left. We take that for its own packing | 490 to 510 |
| Others | | 160 to 215, and 121 while it had no shards |

Probes touch no store, and so saw none of this in time. **The limit** for a write that meets such a fault is the time to tell it from bad luck, and one more upload: about 250 and 110 ms on S3.

## Options

| Option | Outcome |
|---|---|
| Call in the standbys on slow probes, as before | It leaves a third of the shards on the late service, for an hour's bill. Deleted |
| Send the late blocks to a second service too | Not built. A segment has one holder, and a recovery would list it twice |
| Cut to a standby after 300 ms, without evidence | Not built. On a slow store every write would wait twice |
| A new message that has a standby time one PUT | Not built. It needs the next level, and skips the gathering and the fence check |
| **Compare with other services, by their traffic or by trial appends under spare ids** | Chosen. No format changes |

The hard part was a store that is slow for all, where an idle service is truly quicker, and one trial is often lucky. These steps were simulated with a store that suddenly takes three times as long, for 57 shards. Before, its longest wait was 680 to 755 ms.

| Step | Longest wait, ms | What was wrong |
|---|---|---|
| One quick rival, at twice its wait. At most 400 ms of the old wait counts towards a fallback | 1,000 to 1,260; 3,200 in a brownout | Shards hopped about, and each hop restarted the fallback's clock |
| The whole wait counts, and no move is made later than a fallback would be | 920 to 1,200; 880 in a brownout | Lucky trials |
| The wait must also be 2.25 times the service's own usual one | 850 to 1,270 | Returns after a fixed time, which restart waits too. Shards also went back to a hung service |
| Two rivals must be quick, and a return needs six trials | 730 to 880 | A few writers still move once, and some then fall back once |

[Later](bugs/hang-2591.md), the limits came to allow for how much the waits vary. Two more were found by tests: a dead service stayed avoided after its restart, and one unlucky trial in six doubled a fifth of the probations.

## What it gains

Simulated with S3's latency, nine writers and nine services in three zones, one seed each. The longest wait, and that of the median second after the fault, in ms. Without a fault they are 226 and 165.

| One uploader in a zone | Before | Now |
|---|---|---|
| Its PUTs pass every 0.9 s | 699, and its shards fall back | 452; 159 |
| It runs for 5 ms in every 155 | 614; 485 | 476; 167 |
| Its link slows to 0.5 s | 899, and they fall back | 421; 167 |
| All three of the zone, as in the first row | 749, and they fall back | 509; 154 |
| The store takes eight times as long | 852 | 851 to 878 |

On real processes, three writers sent 30,000 writes a second to three services, on seven cores. For 12 s one service was stopped for 150 ms in every 170. Each build ran once.
Before, every one of those seconds had a p99 of 500 to 655 ms. Now the longest write took 572 ms, and from the third second on the p99 was 155 to 210.
Both builds fell back in their first second, when all services were cold. In an earlier pair of runs the fault fell into those seconds, and both fell back for it too.

## Uploaders by bytes

A zone had one uploader for 14 writers, and now has one for each 50 MB/s. That makes two at full size. Three would use the service that follows other zones' objects, whose machine was the busiest.
Writers estimate the load while they are still on brokers, so the lead-in warms the right services. Each takes its own shards for a sample, without the busiest, since nothing tells a writer the cluster's traffic.
They need not agree: one that expects more only uses a service more. **This alone was not timed,** since one machine has no link to fill. By the first table it is worth up to 20 to 45 ms a write.

## Slow writers

See [hang-2440](bugs/hang-2440.md). With 40 simulated writers on uneven cores, one starved and one behind a slow link, both had lost all 14 shards after 9 s, and nothing else moved in a minute.
The longest wait of a second fell from 400 ms to 46 on brokers, and from 560 to 195 on objects. A handover between sound writers cost a write at most 19 ms on brokers, and 245 on objects.
A writer that runs for 10 ms in every 160 is not found on brokers, and keeps writes waiting for about 200 ms.

## What it costs

- Three more uploaders at full size: 120 PUTs a second, or $1,560 a month, less what smaller objects no longer hurry.
- Trials cost nothing on a sound store. While a store is two or three times slower, they add about a tenth to a fifth to its PUTs.
- A sudden slowdown of three times now costs some writes 850 ms where it cost 700.
- A return is a cut, so the writes in flight start their wait again.

## What stands in the way

A move begins only after 2.25 usual waits. At full size those are 160 to 200 ms, so a write that meets a hiccup will take 500 to 600. The rest is the usual wait itself. [On many machines](full-size-0.8.md#what-stands-in-the-way), four of 15 such moves took longer than that, and fell back.
