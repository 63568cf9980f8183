# hang-4: a backend that is full of open segments never recovered

**Fixed.**

**Found by** the testers of the log, of the object log and of the record of requests (models).

**How it showed.** A load filled the brokers or the bundled store before a segment had ended. No retention freed them.

**Cause.** No trim passes a shard's newest checkpoint. A new one needs a roll, which a full backend refuses.

**Fix.** A shard that is due to roll, on a full backend and with nowhere else to go, stores a segment of nothing but its checkpoint in the space that the backend keeps back (`Backend.storeInReserve`). Only then does it cut to it
(`ReserveCuts`), so a backend that is dead and not full changes nothing. Writes that wait stay in the writer. A takeover no longer waits for a home when the brokers are only full. Fences and labels may use the reserve too, since a restarted service needs both first.

**Options not taken.** Trimming without a checkpoint needs no space, but a writer that died just then would lose its producers. Refusing writes earlier, in the writer, does not help a disk that something else has filled.

**Wrong guess.** Writers first knew a full broker by a label on its refusal. The simulator passes labels, and the real network does not, so only the case on real processes failed.

**Test.** `FullOfOpenSegmentsTest`, on both backends, with writes waiting, and with writers and servers restarting meanwhile. Every case was seen to fail without the fix. `FullStoreTest` has the store's part.

**Cost.** Two more segments in each shard's chain. A PUT for the reserve carries one item of user metadata.

**Left.** An outside bucket with a quota keeps nothing back, and nor does a disk that another program has filled to the last byte. There the operator must make a little room.
