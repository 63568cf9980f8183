# loss-103: a resumed load skips rows that went to another index

**Fixed** in 0.5.0, before resuming was released. **Found by** an independent tester (a model), by reading, and shown on real processes.

**How it showed.** An alias is swapped during a `load` through it, the load is interrupted, and the alias is swapped back. The next run counted the rows in the other index as loaded, and did not send them.

**Cause.** The load's producer is named after the file and the index's generation, and both were the same again.

**Fix.** The generation that a load reads also has the version of the name's last move, so that run starts over. As after any other swap, the first run's name stays until it is deleted.

**Test.** `ResumedLoadTest` skips its row without the fix.
