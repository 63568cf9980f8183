# hang-2490: a copy that fell behind in a flood of text stayed behind

**Fixed. Found by** a model, in the simulator and against model copies. It was not shown on real processes.
`FeedPacingTest.bothOfTwoEqualCopiesTakeSearchesAgainWhileAFloodIsPaced` failed on other seeds, and on its own while brokers put merges off. One copy stayed 6 s or more behind, and took no searches.

**Cause.** A copy whose buffer is full of text applies only as fast as it indexes, while one that keeps up shows the speed of applying alone. So the first seemed to have under a third of the other's speed, and `FeedCredit` left it out.
The rate then leapt from about 30 writes a second to between 280 and 880, which undid seconds of catching up. Its backlog of text did not slow the feed either, since a full buffer can be less than a flood may keep waiting.

**Fix.** Under a limit, a copy with a backlog of text is followed while it indexes at a third of the best speed seen. That rule already held for copies that recover.

**Cost.** Feeds get about half of that copy's speed until it has caught up.

**Wrong guess.** That the brokers' merges had a part in it. They only shift the simulator's draws.
The simulated copies are not equal either: each draws a buffer of 32 KiB to 1 MiB, and where a task costs the same whatever its size, that sets its speed. So on seed 3, with buffers of 128 and 32 KiB, the slower copy really has about a third of the speed, and is still left behind.

**Tests.** `FeedCreditTest.anEqualCopyThatFellBehindInAFloodOfTextCatchesUp` fails without the fix. `oneThatIsAlsoFarSlowerIsLeftBehind` guards the other side.
