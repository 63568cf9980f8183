# Slow HTTP clients

**Problem.** Request bodies and unsent answers shared one bound. A few clients that asked for large pages and stopped reading filled it, and then health and
every write got 429 until the idle timeout, two minutes later.

None of these options was timed; the choice rests on what each can do to a write.

| Option | Verdict |
|---|---|
| A shorter idle timeout | No. Writes are still refused until it passes, and a client that trickles never meets it |
| Close the connection with the oldest unsent answer | No. If that is the answer to a write, a stock client resends it |
| Measure each client's progress | No. It would have to look into the socket's queue, beneath TLS |
| **A bound of its own for large answers to reads; a client loses its room only when another needs it** | Chosen (43542ef). Answers of up to 64 KiB always go. A read that finds no room gets 429, and the answer to a change is kept for 30 s |

The cost: a read is refused after its work is done, since its size is not known before.
