# hang-8: the Java client left futures open, and did not recover its rate

**Found by** the testers of clients, of guards and of stress, who were models.

**Cause.** Calls were failed by a task on the client's loop, and a loop that has stopped drops its queue. A call that raced `close`, or came after it, stayed open. An exception from an `AckListener` stopped that loop.

**Fix.** `OpenCalls` holds every future that a caller has, and fails them, and any later one, from the thread that stops the client. Whatever a listener throws is logged; at first an `Error`, such as a failed assertion, still stopped the client.

**Tests.** `ShardlogClientTest`.

**Cost.** One entry in a concurrent set for each call; not measured. At `close`, callbacks run on the closing thread.

**The rate.** After the nodes stalled for 2 s, a client with one core that read over TLS stayed far below its rate. `HttpApi` opened a connection for each waiting call, and their handshakes outlasted the timeout for connecting.
Now 64 requests are under way to a node and the rest wait (`Turns`). One that has been answered elsewhere meanwhile is not sent. On real processes the client is back at its 800 gets a second within 8 s.

**Not chosen.** A plain bound: gets for one dead shard would take every turn. So a request stops counting after 250 ms, if its node has answered anything since.

**Tests of the rate.** `HttpApiTest.aStallDoesNotOpenAConnectionForEveryCall`, and two for slow requests and `close`.

**Cost of that.** One client gets at most 64 quick answers from a node in each round trip, and a burst of slow requests starts 64 at a time, every 250 to 500 ms. A related find is [hang-21](hang-21.md).
