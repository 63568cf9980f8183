# hang-2002: a starved node's listen queue filled with dead handshakes

**Fixed** in 0.8.0. **Found by** a tester, a model, on 71 machines.

**How it showed.** Four indexers on a slow machine each had 4,096 connections queued, and could not be called for nine minutes.

**Cause.** A caller gave up its handshake after 10 s and dialled again. The listener accepted in order, [one connection a turn](hang-2003.md), and spent 3 ms of TLS on each, although its caller had long left.

**Fix.** `Acceptor` asks the kernel for a connection's state, and closes one whose caller has left before any handler sees it. Such connections do not count toward a turn's share. A caller whose handshake has timed out waits twice as long the next time, up to 80 s (`GrowingTimeout`), so it keeps its place and callers arrive ever more slowly. Plain HTTP is left alone, since a client may close its half after a request.

**Not taken.** A longer pause before the next dial. A node that has recovered would then wait for its callers' pauses to end.

**Cost.** A caller that waits sends nothing, so its socket now sends a keep-alive probe after 10 idle seconds, to notice a machine that has gone. Without epoll, callers that have left are not seen.

**Tests.** `AcceptorTest.aCallerThatHasLeftTheQueueGetsNoHandshake` and `aCallerWhoseHandshakeTimedOutKeepsItsNextPlaceForLonger`. The starved machine itself was not reproduced.
