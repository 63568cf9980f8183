# hang-208: a node that has just woken refuses appends late

**Fixed.** **Found by** the outside checker, in [`three-failures`](../last-check.md): 2.9 to 3.7 s, on busy cores.

**How it shows.** On real processes, an indexer was paused for 3 s while appends queued on connections of their own. The writers were then paused, and the indexer woken. An append that was sent at that moment got its 503 after:

| Queued before it | 0 | 100 | 1,000 | 3,000 |
|---|---|---|---|---|
| Seconds, in one run each | 0.31 | 0.39 | 0.55 | **2.55** |

**Cause.** `Arrivals` remembers a stall for 500 ms. Reading that backlog took 750 ms, so the append counted as new, and got the whole 1.8 s on top. On busy cores a shorter backlog should do the same. The checker's own runs were not traced.

**A wrong guess.** That a slow loop is enough. With 100 times the usual costs, no simulated refusal took 1.9 s, since late timers count as a stall. A real loop runs its timers while it reads the backlog.

**Fix.** A stall lasts until the loop has emptied its listeners' queues (`Loop.caughtUpNs`), and is remembered for 500 ms from then. That also dates an order behind such a backlog from before the stall, where it had counted as new.
A longer memory would only have moved the bound.

**Cost.** Writes that are read during that backlog have as little as 300 ms before their 503.

**Test.** `SlowNodesTest.anAppendBehindTheBacklogOfAPauseIsRefusedInTime`. The simulator has no sockets, so the test hands over a backlog in the 750 ms that were measured. `HttpServerTest.aLoopHasNotCaughtUpWhileConnectionsOfItsStallAreQueued` has the sockets' part.
