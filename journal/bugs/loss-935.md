# loss-935: a broker deletes a file that takes a spare's name at the last instant

**Open.** It is what [loss-11](loss-11.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A living file swaps names with a spare after the broker has checked the spare's header, and before it deletes that name. The living file is deleted. Its writes are lost if it was their last copy.

**Cause.** `Identity.delete` takes two calls, and a file system deletes only by name.

**No fix was built.** A rename before the check only moves the instant. The broker would have to hold every living file open, and write out again one that has lost its name.

**Test.** `HousekeepingTest.aFileThatTakesASparesNameBetweenItsCheckAndItsDeletionIsKept` is expected to fail. It passes without the swap.
