# hang-2591: one unlucky PUT moves shards off a store that is always somewhat slow

**Fixed, with a rest. Found by** a model, when new messages reshuffled the draws of two tests. With PUTs of 240 ms at the median and 600 to 750 at p99, a writer now and then fell back for 5 s. No write failed.

**Causes,** from nine failures in 80 simulated runs.

- Eight followed a [move between sound services](../late-services.md). The write began its wait again after about 500 ms, and at 800 was taken for a brownout. The moves had two causes of their own.
  A service's first six answers set its usual wait for seconds, though they often share one PUT. And a lone trial append takes half as long as steady writes, which wait for every unlucky one before them.
- One was a first write of 550 ms, which was taken for a dead store.

**Fix.** A writer now knows how much each service's waits vary (`UploadWaits`), and early answers count only for the time that they cover.

- A late upload moves shards only beyond six mean deviations. A trial is compared with the steady wait less two.
- While a backend answers knocks, a write gets 1.5 times that tail before it counts against the backend, and 800 ms at most. Its first move gives it that time again. Where the usual wait is itself 550 ms, it gets nothing more.

| Failures, by seed from 1 | Before | Now |
|---|---|---|
| A switch to a slow store | 5 of 40 | 0 of 40 |
| A store that grows slow by steps | 4 of 40 | 0 of 40 |

The rules are still statistical, so some draw will fail them.

**Tried.** Giving every moved write 550 ms more left 3 of 40 failing, two of them with waits of over 1 s. The moves themselves had to go.

**Cost.** Where waits vary widely, a hung bucket behind live services is left after up to 800 ms in place of 550, and a late service later too. A write that has moved just before a brownout can wait over 1 s there. This was not timed on real processes.

**Open.** A store that is usually quick, and confirms nothing for over half a second, looks like a dead one, and is left for 5 s.

**Tests.** `StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` and `aStoreThatIsAlwaysSlowIsKept`, both unchanged. `FallbackTest.aStoreThatStallsOnceForLessThanASecondIsKept` shows what is open, and is expected to fail.
