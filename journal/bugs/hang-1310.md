# hang-1310: a flood on an idle partition keeps its copies over a second behind

**Open.** New in 0.7.0. **Found by** a model that put back the limits of the tests that [one credit](../feed-credit.md) had replaced. It was seen against model copies only.

**How it shows.** On a partition with no steady load, a flood keeps 1.2 s of work ahead of each get and price, where it kept under 1 s. Its limit ends up to 2 s after it, where it ended within 1 s.

**Cause.** The aim of 1.2 s is what ends [hang-660](hang-660.md): reports do not tell a backlog from the second that a starved copy takes for any write.

**Tried.** With an aim of 0.8 s both limits hold, but a first load on such copies falls from thousands of writes a second to 30. A floor of half the speed at the limit's start did not help, since the speed is not known then.

**Tests.** `FeedCreditTest.aFloodOnAnIdlePartitionLeavesTheCopiesUnderASecondBehind` and `aLoadThatFollowsAFinishedFloodMeetsNoLimit`.
