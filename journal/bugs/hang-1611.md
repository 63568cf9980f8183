# hang-1611: a copy that was far behind stopped feeds beside sound copies

**Fixed. Found by** a model, in the samples of [the run at full size](../where-the-time-goes.md). Five shards took no write of the preload for over 30 s. Two of their partition's six copies were 69 s behind, and four were idle.

**Cause.** The credit leaves out copies that are far slower than the best. But a copy that keeps up shows only the speed of the load, and that faded in a lull, while the starved copies went on working off their backlog.
So those became the best, and the sound ones were left out. They had no room for text, which means a rate of 0, and so the lull went on. The samples fit this, but do not show the credit itself.

**Fix.** A lull no longer counts in a copy's speed. And a copy is left out only if it is further behind than the best, too.

**A wrong first fix** also left out the idle moments of a paced flood. Copies then seemed quicker than they were, and fell 10 s behind in `FeedPacingTest`.

**What it does not mend.** Of two copies the slower is followed, by design, and after a trickle it can look as fast as the other.

**Tests.** `FeedCreditTest.aSlowCopyThatIsFarBehindPacesNoFeedAfterALull`, where the feed got 0 of 8,000 writes a second, and `norDoesItOutvoteTwoCopiesThatKeepUpWithATrickle`.
