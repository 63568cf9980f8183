# wrong-14: a record can pose as a block

**Open. No fix was tried.**

**Found by** the tester of suspects (a model), and in the project's own records.

**How it shows.** An id that looks like a block, and one flipped bit in the size of the real block, put a record in the log that nobody sent.

**Cause.** `Fetcher.soundBlocks` steps over a damaged block by its size, and blocks in objects have no mask.

**Test,** expected to fail: `DamageTest.aRecordThatFitsTheRestOfItsRunIsNoBlockEither`.
