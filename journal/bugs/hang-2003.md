# hang-2003: under a flood of reads, new connections waited 8 to 20 s

**Fixed** in 0.8.0. **Found by** a tester, a model.

**How it showed.** While 6,000 shoppers connected and searched, writes, health and `/livez` on new connections waited 8 to 20 s.

**Cause.** There were two. The listener was thought to accept 16 connections a turn, but Netty's epoll transport takes one, unless it is told to ignore whether a read filled its buffer. And a turn lasts the longer the more connections it serves.
With that mended, `/livez` was quick, and writes still took 6 to 15 s. The loop's queue of tasks held a refusal for nearly every shopper, and a write waited behind all of them at each of its steps.

**Fix.** `Acceptor` takes a sixteenth of the open connections' number in a turn, and at least 16. `ConnectionLimit` spares four turns' newcomers, in place of a fixed 64. Answers of 429 wait in a queue of their own (`Refusals`), of which a round sends a sixteenth, and at least 32.

| One run each, on 4 cores of a busy machine | Writes and health | Searches answered | Refused |
|---|---|---|---|
| More accepts alone | 6 to 15 s | 13,014 | 144,103 |
| One refusal among the tasks at a time | 0.1 to 2.4 s | 33,342 | 19,436 |
| A sixteenth of them in a round (chosen) | 0.2 to 0.4 s | 28,537 | 100,733 |

The second made each refusal wait five times as long as the third.

**Cost.** While more than 32 refusals wait, each takes some turns longer. Connections without a token may push out idle ones until they hold a quarter of the seats.

**Tests.** `AcceptorTest.aTurnTakesTheMoreNewcomersTheMoreConnectionsItServes` and `HttpServerTest.otherWorkDoesNotWaitBehindACrowdOfRefusals`.
