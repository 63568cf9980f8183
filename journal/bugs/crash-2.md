# crash-2: a client with no token stopped a node

**Found by** a reading and by the tester of stress, both models: pipelined requests, unfinished headers, idle connections, and half-sent frames.

**Cause.** Bodies and large answers were counted. Connections were not, nor what each held before a request was whole, nor what Netty had decoded behind the request in hand.

**Fix.** One bound for each listener, `ConnectionLimit`, on connections and on their bytes. At either bound it closes those that hold much, then strangers, then the longest idle.
Nodes' connections do not count, and a request that is being answered keeps its connection. The bundled store's port has the same bound.

**Wrong guesses.**

- A cap of 128 queued messages for each connection. It leaves the number of connections open, and cuts off an honest deep pipeline.
- Not decoding while busy. Netty's decoder reads on by itself when it has produced nothing, so the bytes pile up there instead.
- A cap on connections alone. At the worst case for each, a heap of 1 GB would hold fewer than the 4,096 open reads that the manual allows.

**The fix's own bugs.** A new tester filled the bound with reads that wait at the tail, which are never closed, and locked writes and health out. Such reads now get 429 at three quarters of it: `readsThatWaitLeaveRoomForOtherRequests`.
The same tester had 24 Java clients send 12 MB each over a slow link. Closing the oldest large frame let none finish. The newest goes now, unless the oldest has had 10 s: `ConnectionLimitTest`.

**Tests.** `HttpServerTest.unfinishedHeadersAreBounded`, `requestsThatWaitBehindAnAnswerAreBounded` and `strangersMakeRoomAndARequestInProgressKeepsItsConnection`, and
`SocketNetworkTest.halfSentFramesAreBoundedAndCrowdOutNoNode`.

**Cost.** A binary client's connection keeps 64 KiB between frames, not 2 MiB, so a large frame allocates; not measured alone. At the bound a connection is closed with no answer.
