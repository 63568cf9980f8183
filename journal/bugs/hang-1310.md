# hang-1310: a flood on an idle partition keeps its copies over a second behind

**Fixed** before any release. **Found by** a model that put back the limits of the tests that [one credit](../feed-credit.md) had replaced. It was seen against model copies only.

**How it shows.** On a partition with no steady load, a flood keeps 1.2 s of work ahead of each get and price, where it kept under 1 s. Its limit ends up to 2 s after it, where it ended within 1 s.

**Cause.** The aim of 1.2 s was what ended [hang-660](hang-660.md): reports do not tell a backlog from the second that a starved copy takes for any write.

**Tried.** With an aim of 0.8 s both limits hold, but a first load on such copies falls from thousands of writes a second to 30. A floor of half the speed at the limit's start did not help, since the speed is not known then.

Nor did an aim of 0.75 s at the highest speed seen: a starved copy is limited before it has shown its speed, and kept 2,300 of 10,000.

**Fix.** The aim is 0.75 s. A backlog that stays beyond it for 0.75 s without falling is not the feeds' doing, and the aim becomes 1.5 s. It then shrinks by 0.05 s a second, except while the speed rises.
Without that exception a starved copy had 1,400 to 2,800 of its 5,000 writes a second back after 30 s.

**Tests.** `FeedCreditTest.aFloodOnAnIdlePartitionLeavesTheCopiesUnderASecondBehind` and `aLoadThatFollowsAFinishedFloodMeetsNoLimit`.
