# A surge of feeds waits in front of the log

[One credit](feed-credit.md) has since replaced this limit.

**The problem.** In `feed-flood.json` a price took 2 s to show, though [feeds were paced](pacing-feeds.md). On 16 quiet cores, with three of them idle and the apply threads 52 and 63% busy, it waited behind three things. The first is measured, and the others follow from the rules.

- **The start.** A shard's limit began at 3 s of work, so the flood's first two seconds had prices of 2.2 and 1.9 s.
- **The slower copy.** The limit follows the faster of two, and both answer searches.
- **The window,** which keeps 0.15 to 0.6 s of other documents ahead of every price.

**The choice.** Each writer has a token bucket for each partition, sized from that partition's usual load. When it runs out, feeds' entries wait in the writer, in order, and small changes pass them.
They leave at a rate that keeps the slower copy about 30 ms behind the log. An entry is judged only when it leaves, so for the log it is a message that came late. After 400 ms it is refused as before. The windows stay, for backlogs that form all the same.

| Option | Verdict |
|---|---|
| Apply prices ahead of other documents | Not built. The copy would have to read and decode the whole backlog first, and gets would still wait |
| A short window, always on | Not built. A steady load of 30,000 writes a second a partition is at times 100 ms behind, and would be paced |
| Refuse evenly, and hold nothing | Not built. Twelve feeds have 768 entries of 28 kB under way, and would resend each every 0.1 s |
| A rate from the apply thread's busy time | [Tried before](pacing-feeds.md#an-even-rate-below-the-replicas-speed-not-kept). The delay also sees pauses, and waits for a core |

## Measured

The scenario cut to 52 s, on 16 quiet cores of a busy machine. A row is one run. Times are p99s over the whole flood, in ms.
Every real run came before the rules on stalls and on busy partitions below, which only model copies and the simulator have tried.

| | Feeds' writes a second | Price | Query, before and in the flood | Cores that the host took |
|---|---|---|---|---|
| Windows alone | 20,800 | 2,008 | 19, 382 | 0.1 |
| **With the surge limit** | 15,500 | 90 | 16, 67 | 0.3 |
| Also inverting and merging ten steps nicer | 12,900 | 126 | 20, 67 | 1.8 |
| The same | 20,900 | 92 | 13, 43 | 0.1 |
| The same | 17,700 | 89 | 14, 56 | 0.4 |
| The limit, with large slices read again at once, and merges installed more slowly | 15,800 | 82 | 15, 56 | 1.1 |

**So feeds get 62 to 100% of the rate that they had, where 85% is the aim.** No variant gained more than runs differ, and none is kept. Nicer threads would also starve beside any other busy program.

The whole file, three times on 32 quiet cores: prices took 78, 82 and 81 ms, and text under 0.6 s. **Queries took 3.7, 3.1 and 3.7 times their usual p99 of about 10 ms, so the scenario still fails that check.**
Most cores were idle, so it was a wrong guess that inverting takes the searches' cores. The likely cause is the collector. The copy that inverts left about 75 kB of garbage for each document, three fifths of it from inverting,
and stood still for a tenth of the time, in pauses of 12 ms on average. A seventh of that garbage came from arrays that grew by an eighth at a time; they now grow by half, which was not timed alone.

## Wrong guesses

- **That a stall means silence.** A steady load met a stall of 3 s. Its resends counted as load, so its backlog was taken for a surge and paced for 6 s more. Now only logged entries count, and a heavy load that falls to half is learnt anew.
- **That installing merged segments delays prices under a steady load.** At 30,000 writes a second on one partition it took about 5% of the apply thread, and 30% in the worst second. Applying took 38 to 66%, at about 16 µs a write.

## What it does not protect

- A partition needs writes in five different seconds before it has a usual load, and in twelve after a heavy load. A flood that begins sooner, or on an idle partition, counts as usual, and meets only the windows.
- A partition whose usual load is over about 8,000 retail writes a second first takes 8 s of that load on top, so its prices fall seconds behind at the start of a flood. With no such credit, and before stalls were recognised, `storefront-half.json` was paced about ten times as often as before, and its writes waited 12 s and more.
  Other changes and a busier host came at the same time, so that the limit caused this is not shown. But a peak must never depend on it.
- While the limit holds, a copy that is slower but within 0.5 s of the other sets the pace.
