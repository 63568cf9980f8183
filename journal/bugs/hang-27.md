# hang-27: a takeover waits for the backend of an empty announced segment

**Open.** **Found by** reading (a model). Shown in the simulator.

**How it shows.** A shard's writer dies in mid-switch from objects to brokers; the other way, an heir begins on the brokers. Its heir's seal is slow, so the heir announces a segment on the other backend, and dies too. Then that backend dies. The shard waits for it, although the announced segment is empty and the open one's backend works.
Nothing is lost, and the shard goes on when that backend returns.

**Cause.** An announced segment may hold acknowledged writes, and only its backend can say that it does not.

**Why it stays.** Going on without asking could lose writes. The other fix is to announce only on the open segment's backend. A takeover in mid-switch would then pay for its seal and its link in turn, which is the wait that announcing exists to halve:
one fault would cost more, so that three cost less. It was weighed, and not built.

A third way is to infer that the segment is empty, if the open segment's service says that nobody had sealed it: the heir then never learned where to start. But that heir may be only slow, and get its answer afterwards.
Services would have to refuse the seals of earlier epochs, across their own restarts too, and it would not help once the seal has arrived. A mistake there loses writes, so it was not built either.

**Test.** `TakeoverTest.anEmptyAnnouncedSegmentOnADeadBackendHoldsNoTakeover` is expected to fail.
