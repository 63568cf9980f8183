# wrong-102: a restore to a recent instant leaves out writes that are in flight

**Fixed** in 0.5.0, before `restore` was released. **Found by** an independent tester (a model), by reading, and shown in the simulator.

**How it showed.** A write has its timestamp and waits for slow brokers while a restore to a later instant is ordered. That index lacked the write, and a second restore to the same instant had it.
The manual promises every write whose timestamp is no later. A write that was acknowledged before the order was never left out.

**Cause.** The search for the instant ended at each shard's tail, which has only released writes.

**Fix.** The order first asks each owner for its next position, and waits until the tails are there (`JobContext.settledTails`). If they do not get there in time, it gets 503 and changes nothing.
A writer whose clock is behind the gateway's can still give an earlier timestamp afterwards, which is the stated bound on clocks.

**Test.** `RestoreTest.writesThatAreStampedButNotYetDurableBelongToTheInstant`.
