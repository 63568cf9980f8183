# hang-8: the Java client left futures open, and did not recover its rate

**The futures are fixed. The rate is open, and was not tried.**

**Found by** the testers of clients, of guards and of stress, who were models.

**Cause.** Calls were failed by a task on the client's loop, and a loop that has stopped drops its queue. A call that raced `close`, or came after it, stayed open. An exception from an `AckListener` stopped that loop.

**Fix.** `OpenCalls` holds every future that a caller has, and fails them, and any later one, from the thread that stops the client. A listener's exception is logged.

**Tests.** `ShardlogClientTest`.

**Cost.** One entry in a concurrent set for each call; not measured. At `close`, callbacks run on the closing thread.

**Open.** After the nodes stall for 2 s, a client with one core that reads over TLS stays far below its rate. By reading, `HttpApi` opens a connection for each waiting call, and their handshakes then outlast the timeout for connecting.
`HttpApiTest.aStallDoesNotOpenAConnectionForEveryCall` shows that there is no bound. It does not prove that this is the whole cause.
