# One credit for a partition's feeds

**Problem.** Two pacers followed different copies: a [surge limit](surges.md) the slower, and [each shard's windows](pacing-feeds.md) the faster.

- The windows gave feeds all of the faster copy's speed and aimed at 2.5 s of lag, so the other passed 3 s and took no searches ([hang-202](bugs/hang-202.md)).
- A window was a share of the rate that it had been given, so a slow round trip shrank it for good ([hang-660](bugs/hang-660.md)).
- A burst was paced after 1.5 s of lag, or at 1.5 times the usual load. On a day with such bursts a write waited 8.6 s.

**The choice** is a rate for each writer and partition: the copies' speed, plus the backlog's distance from its aim, spread over half a second. The speed is what a copy applied, divided by the share of reports that found it busy.
A rate needs no allowance for the time that a write spends in the log or on its way. It stays between half and one and a half times the speed.
The writer no longer holds entries, and no longer guesses which senders are feeds: their appends say so.

**Bursts and floods cannot be told apart at their start,** and a price waits behind either. So the tolerated backlog is 2.5 s of work, but on a partition with a steady load at most 20 s of that load.

| Usual load, of the copies' speed | Tolerated | A flood keeps |
|---|---|---|
| None | 2.5 s of work | 0.75 s |
| 2% | 0.6 s, or 0.09 s of a sudden flood | 40 ms |
| An eighth to a third | 2.5 s | 50 ms |

So a large burst on a lightly loaded partition is still paced, at its copies' full speed. Tolerating 2.5 s there would hold every price and get for that long whenever a reload begins.

## Fresh prices again

A tester, a model, put back the limits of the two pacers' tests. Seven cases failed, of which five passed with the changes below, and two with [hang-1310](bugs/hang-1310.md)'s fix.

| Against the model copies | Limit | First credit | Now |
|---|---|---|---|
| Backlog in a flood on a load of a tenth, and of a third, of the speed | 0.1 s | 0.2 and 0.6 s | Within it |
| The same from the start of a flood on a very light load | 0.1 s | 0.33 to 0.45 s | Within it |

- **Beyond 1.5 times the usual load, feeds get only what keeps the backlog at 50 ms.** Up to that, the longer aim holds, so copies that are slow for want of CPU still get their usual load.
- **A sudden flood on a light load is limited as it is taken,** with no wait for a report. Without the word "sudden", a halt of the copies would pace a light load too.

The price is that more bursts on light loads are paced, at the copies' speed, as the surge limit did.

Real processes on three cores: six feeds on 130 writes a second, one run each. The host was far busier during the first, so this shows no gain by itself.

| | Feeds' writes a second | Price's p99 in the first 5 s, and the next 15 s | Failed queries |
|---|---|---|---|
| First credit | 740 | 3.5 s, 5.2 s | 0.9% |
| Now | 1,940 | 0.34 s, 0.75 s | None |

In both, one copy was then stopped half of the time. Another flood met a paused copy, a writer killed in mid-switch and a stalled store. Every promise held, and no query failed.
A till waited 2.1 s once, ten seconds after the killed writer was started again, which was not traced.

## Needless limits

Full runs still paced 2,000 to 15,000 entries now and then. Their cause was not recorded, so writers now log it. Against the model copies there were three:

| Cause | Now |
|---|---|
| At a load's start a busy copy has shown no speed, so 200 waiting writes were a flood. Cold copies, or a delay of 250 ms, were enough | Its speed counts from its first write. Until then, for up to 3 s, 30,000 writes to a partition are none. Allowing that whatever the speed let a flood bury slow copies |
| A copy that is always busy seems no faster than its load, and slower in a halt, so a halt of 2 s was a flood | 3 s of the usual load never are |
| In a load's first 20 s its average is too low. A limit then capped the backlog below what a slow copy has on its way, and nothing is learnt under a limit, so it never ended | The average is corrected for its age there too |

Tolerating 4.5 s of work on a heavy load was tried, to pass the old test of a burst. A flood on a third of the speed then kept 0.8 s behind in place of 0.1 s, so it is not kept.

## Measured

`feed-flood.json` cut down to four feeds for 25 s, on three cores that also ran the generator, so that all times are those of a starved machine. A row is one run, and the second also has other changes of the same day.
The p99s are in ms: over the whole flood, and without its first 5 s.

| | Feeds' writes a second | Query | Price | Text, worst second |
|---|---|---|---|---|
| Two pacers | 1,450 | 1,344; 1,412 | 3,273; 3,273 | 6,963; 6,963 |
| One credit | 2,500 | 606; 481 | 2,096; 756 | 3,785; 2,265 |

`storefront-half.json` ran three times on 32 quiet cores, with the credit, [one pool](one-pool-one-score.md) at ordinary priority, and that day's first savings of CPU. So no gain is the credit's alone.
The worst shard's p99 across the switch to objects fell from 15 to 19 s to 0.4 to 0.9 s, and failed queries from 8.6 to 22% to 0 to 2.8%.
**Two runs were still paced,** and in one the switch back took 14.7 s. Their trouble began when the store stalled, and was not traced further.

## What failed

These were tried in `FeedPacingTest`, whose copies differ in speed by about two, and against the model copies of `FeedCreditTest`.

| Tried | Result |
|---|---|
| Learning the usual load from all that was taken while the backlog was short | A flood's first writes doubled it before any report showed them. At most four times the usual now counts |
| Stopping feeds while either copy's buffer of text is full | Feeds got under half of the slower copy's speed. A full buffer shows in that copy's applying anyway |
| One threshold, 0.6 of the best speed, for leaving a copy out | A copy near it went in and out, and neither caught up nor was left alone. It is now followed down to a third |
| Counting unapplied writes in the backlog of text too | Both stages cut the rate for one backlog |
| 85% of a lagging copy's speed while another is fresh | After 150 s it still lagged, and bulks got 429 all the same |
| Half of its speed, with no exception | It caught up, but bulks got 429 meanwhile. So one that has waited half its time may use half of the small changes' reserve, while some copy is fresh |

## Not built

- **Speed for each second of CPU,** reported by the copies. On a starved host it overstates what a copy can do.
- **Credit by index.** [hang-304](bugs/hang-304.md) later got a second credit, which all costly indexes share.

## What is still looser than the tests that it replaced

A second reader, a model, compared them after the old limits had been put back.

- The stall that starved copies must recover from is 3 s, since 2 s no longer causes a limit. That one is harder.
- A busy partition's unpaced burst of three times is tested for 1 s, not 2.
- Small changes' reserve is five or six times as large, and the case of an unrelated delay has a base load of 2%, not 0.5.
- The checks of the surge queue went with it: its longest wait of 400 ms, and its order of refusals.
- `FeedPacingTest`'s surge probes at the first feed's answer, not at 350 ms, which is easier. By then all twelve feeds have passed, since simulated copies apply at no cost, and the credit follows their speed.
