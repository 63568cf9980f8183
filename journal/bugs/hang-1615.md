# hang-1615: shards went to writers that were too cold to carry them

**Fixed. Found by** a model, at full size. A restarted writer stalled on six shards, and a write waited 3 s. At a zone's return appends waited up to 7.9 s ([hang-2011](hang-2011.md)).
After a power loss everywhere, a request to all shards passed after 56 to 106 s, and on one machine 4,096 shards changed their writer five times.

**Causes,** from the status of each second of one run on many machines, where four writers shared four cores.

| What happened | Why |
|---|---|
| Returning writers got 8 or 9 shards each, 3 s after they joined, and stalled for seconds | The probation only asked that they answer at all, and the balancer moved up to 32 at once |
| For 16 s those shards went from one cold writer to the next | A verdict of "down" deals to the writers with the fewest. A restart also cleared the limit that would have spared them |
| After the power loss, one writer had all 256 shards for 5 s | The first to join adopts every orphan, and the balancer moves only shards that are open |
| Then shards left some writer 50 times in 30 s, and one had 65 | All were cold, so each looked worse than another for 400 ms now and then |
| Every writer and object log began its drill of a switch 2 s after its start | It costs 14 to 24 core-seconds, and a node that had no metadata yet could not see that it was needless |

**Wrong guess.** That one long stall loads the classes. On one machine the loop loaded about 130 of them, and was then simply too slow for 32 takeovers and their backlog.

**Fix.** A writer is *cold* for 20 s after it has restarted or been added.

- For a minute, its limit of 32 takeovers at once is one, and one more for each four shards that it has open. Applied to every writer, that only slowed the start of new clusters.
- A cold writer is not fit for more shards within 2.5 s of a late heartbeat or answer. It comes last as an heir, unless the others carry twice their share.
- While over three quarters of the writers are cold, verdicts against them wait 2.5 s longer.
- A writer that joins takes its part of the shards that have been passed on unopened. That replaces the balancer's moves after a full stop, each of which was a second takeover.
- After a restart the drill waits 90 s.

| Not built | Why |
|---|---|
| Keep orphans for their owners for a while | Where one writer returns alone, writes would wait for nothing |
| `SlowStart`'s steps for every restart | A writer at its limit is green, so a rolling restart would go on before the shards are even |

**Cost.** A returning writer has 85 shards after 4 s where it took 1, and on starved cores up to 20 s later still. A writer that freezes just after a full stop, or after a quick rolling restart, costs 2.5 s. A switch within 90 s of a restart meets cold code.

**Tests.** In `StarvedWritersTest`: `aRestartedWriterMeetsItsColdCodeWithOneShard`, `writersThatReturnGetNoShardWhileTheyStall`, `theShardsOfAFailedWriterPassOverOneThatHasJustRestarted`, and the two named `afterAFullStop`. The drill's delay has none.
