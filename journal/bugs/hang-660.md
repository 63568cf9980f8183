# hang-660: starved indexers keep feeds paced after a stall

**Fixed** in 0.7.0. **Found by** a model, against model replicas, while fixing [hang-202](hang-202.md). It is the rest of [hang-91](hang-91.md).

**How it shows.** Copies that take a second for any write, however few they get, follow 5,000 writes a second. After a stall of 2 s they are given under 200, for good.

**Cause.** A window is 0.65 s of the rate that the copy was given. If a write takes longer than that to pass the copy, each window gives a lower rate and so a smaller window. On real, starved cores the rate came back over about 30 s.

**What failed.** The window's span faded from 0.8 to 0.4 s and began again. Once a write's lag had been 1.1 times what its backlog explains for 0.5 s, the span became 2.5 times that lag, up to 4.8 s.
Model copies with lags of 0.55 to 2 s then kept over 85% of their load, and all of `ShardPaceTest` passed. But with the slow disks of `FeedPacingTest` a get took over 2 s, and a bulk had no turn in 10 s. It is not kept.

**Fix.** [The feeds' credit](../feed-credit.md) is a rate, and no window. It grows while the backlog is under 1.2 s of work, so a copy's latency up to that costs feeds nothing.

**Test.** `FeedCreditTest.copiesThatAreStarvedOfCpuGetTheirUsualLoadAgainAfterAStall`.
