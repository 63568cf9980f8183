# hang-27: a takeover waits for the backend of an empty announced segment

**Fixed.** **Found by** reading (a model). Shown in the simulator.

**How it shows.** A shard's writer dies in mid-switch from objects to brokers; the other way, an heir begins on the brokers. Its heir's seal is slow, so the heir announces a segment on the other backend, and dies too. Then that backend dies. The shard waits for it, although the announced segment is empty and the open one's backend works.
Nothing is lost, and the shard goes on when that backend returns.

**Cause.** An announced segment may hold acknowledged writes, and only its backend can say that it does not.

**Fix.** A takeover announces only on the open segment's backend (`SegmentPolicy.toAnnounce`). In mid-switch it begins there, and then cuts to the target.

**Cost,** unmeasured. Such a shard has one more segment, and reaches its target one cut later. If its last backend is excluded or suspect, it announces nothing, and waits for its seal and its link in turn.

**Rejected.** Going on without asking could lose writes.

Another way is to infer that the segment is empty, if the open segment's service says that nobody had sealed it: the heir then never learned where to start. But that heir may be only slow, and get its answer afterwards.
Services would have to refuse the seals of earlier epochs, across their own restarts too, and it would not help once the seal has arrived. A mistake there loses writes, so it was not built either.

**Test.** `TakeoverTest.anEmptyAnnouncedSegmentOnADeadBackendHoldsNoTakeover`.
